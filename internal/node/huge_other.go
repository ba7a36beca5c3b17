//go:build !linux

package node

import "time"

func gatherHeap(func(time.Duration) bool) {}

func dropPages([]byte) {}
