//go:build !linux

package node

import "time"

func gatherProgram() {}

func gatherHeap(func(time.Duration) bool) {}

func dropPages([]byte) {}
