package protocol

import "github.com/parcelbright/tidewater/internal/storage/blob"

// ReadStore asks a node to read the object store: a whole object, a range of one, or the listing of a folder.
type ReadStore struct {
	Name         string
	List, Ranged bool
	Offset       int64
	Size         int
}

// StoreData answers ReadStore.
type StoreData struct {
	Missing bool // the store has no such object
	Data    []byte
	Objects []blob.Object
}
