//go:build !linux

package node

func gatherProgram() {}

func gatherHeap() {}
