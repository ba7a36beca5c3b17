//go:build !linux

package disk

import "os"

// DropCache does nothing, because only Linux can be asked to forget its copy of a file.
func DropCache(*os.File) {}
