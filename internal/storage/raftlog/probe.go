package raftlog

import "errors"

// probeFile is the name of the file that Probe writes.
const probeFile = "probe"

// Probe tests a disk by writing, syncing and removing a small file, through the same code that writes a log.
func Probe(fs FS) error {
	if _, err := fs.List(); err != nil {
		return err
	}
	file, err := fs.Open(probeFile)
	if err != nil {
		return err
	}
	_, err = new(wal).put(file, place{}, &batch{})
	return errors.Join(err, file.Close(), fs.Remove(probeFile))
}
