//go:build !linux

package local

import "syscall"

// dieWithParent would keep a crashed launcher from leaving nodes behind, but
// only Linux has a way.
func dieWithParent() *syscall.SysProcAttr { return nil }
