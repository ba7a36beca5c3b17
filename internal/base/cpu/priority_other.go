//go:build !linux

package cpu

import "time"

// Other systems would lower the priority of the whole process. There a job that lasts, whether
// it computes or waits, gets only its additional processor.

var processStart = time.Now()

func currentThread() thread { return thread{began: time.Since(processStart)} }

func (thread) processorTime() time.Duration { return time.Since(processStart) }

func (thread) setNiceness(int) {}
