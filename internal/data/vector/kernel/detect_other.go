//go:build !amd64 && !arm64

package kernel

func detect() instructionSet { return plain }

func prefetch(*byte, int)       {}
func prefetchEarly(*byte, int)  {}
func prefetchEach([]*byte, int) {}
