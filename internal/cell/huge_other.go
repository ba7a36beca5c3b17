//go:build !linux

package cell

func adviseHugePages([]byte) {}
