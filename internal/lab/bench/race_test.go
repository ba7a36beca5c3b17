//go:build race

package bench

import "runtime"

// Go 1.26 runs all of a synctest bubble's timers in one context of the race detector, which can crash if two threads
// use it at once (golang/go#78156). The detector finds races by their lack of ordering, so it needs only one.
func init() { runtime.GOMAXPROCS(1) }
