package shardlog

// FS is a flat folder of files.
type FS interface{}

// Dir returns the folder at path, which Open creates if need be.
func Dir(path string) FS { return nil }

// MemFS is an FS in memory.
type MemFS struct{}

// NewMemFS returns an empty folder.
func NewMemFS() *MemFS { return &MemFS{} }
