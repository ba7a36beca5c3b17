package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// lockPatience is how long a node waits for its predecessor to finish exiting.
const lockPatience = 3 * time.Second

var errLocked = errors.New("another process is using this folder; stop it, or give each node a --dir of its own")

// lockFolder makes dir if need be, and keeps other processes out of it until the returned file is
// closed or this process ends. It locks the folder itself, which needs no space and leaves nothing behind.
func lockFolder(ctx context.Context, dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	for {
		err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return folder, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, errors.Join(err, folder.Close())
		}
		if wait.Sleep(ctx, lockPatience/100) != nil {
			return nil, errors.Join(errLocked, folder.Close())
		}
	}
}

// identityFile holds a folder's identity as JSON, followed by its CRC-32C.
const identityFile = "identity"

// identity says whose a node's folder is.
type identity struct {
	Cluster string
	Addr    string
	// Catalog is the highest version of the catalog that the node has seen.
	Catalog uint64
	// Nonce is that version's random number, or 0. Only a node that has logs, or may be given some, records it.
	Nonce uint64 `json:",omitempty"`
}

// readIdentity returns nil if dir has no identity, or one that cannot be used. Only the latter is an error.
func readIdentity(dir string) (*identity, error) {
	data, err := os.ReadFile(filepath.Join(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || codec.Checksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s has the wrong checksum", identityFile)
	}
	id := new(identity)
	if err := json.Unmarshal(data[:end], id); err != nil {
		return nil, err
	}
	return id, nil
}

// write replaces dir's identity, durably and in one step.
func (id identity) write(dir string) error {
	data, err := json.Marshal(id)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, identityFile)
	draft, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = draft.Write(binary.LittleEndian.AppendUint32(data, codec.Checksum(data)))
	if err := cmp.Or(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return cmp.Or(folder.Sync(), folder.Close())
}
