//go:build !linux

package rabitq

func adviseHugePages([]byte) {}
