package wait

import "time"

var processStart = time.Now()

// Elapsed returns the nanoseconds since the process started, by the monotonic clock. Unlike a time.Time, that fits in an atomic.
func Elapsed() int64 { return int64(time.Since(processStart)) }
