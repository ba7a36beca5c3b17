// Package faults breaks clusters of real processes while package checker keeps
// them under load, and fails if any promise in docs/guarantees.md is broken.
//
// The scenarios measure time, so they want the machine to themselves, and run
// only when asked:
//
//	make faults                                          every scenario
//	go test ./test/faults -suite quick                   those that CI runs
//	go test ./test/faults -suite full -run /delete-lag   one, by name
//
// -binary names a program to test in place of this tree's, -tls secures the
// clusters, and -seed repeats a run's random choices, though not its timing.
// A failed scenario leaves its history and its nodes' logs under -keep.
//
// Scenarios run one at a time, so the whole suite takes about two hours.
// -clusters runs several side by side, if the cores and the disk allow.
//
// When a scenario fails, fix the system. Its limits, timing, load and seed stay.
package faults
