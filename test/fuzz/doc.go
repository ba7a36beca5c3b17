// Package fuzz sends random sequences of valid API calls to a cluster of real
// processes, and compares every answer with a model. It fails on a wrong answer, an
// unexpected error, a call that hangs, a node that exits, and a recovered panic.
//
//	make fuzz DURATION=1h            with a new seed, which is printed
//	make fuzz DURATION=2m SEED=1234  the same choices again, though not their timing
//
// A run is divided into rounds. Each round has its own cluster, seal policy and seed,
// which is one more than the last round's. In a round, each worker takes one
// collection after another from its creation to its drop, while a background caller
// reads and writes the same collection. Every call goes to a random gateway, over gRPC
// or REST. A failed round prints the last calls on the collection, and keeps the
// cluster's folder, with the nodes' logs and a log of all calls.
//
// To add a kind of call, write a method of caller that fills in a call and passes it
// to read, write or alter, and give it a line in actions_test.go. The flag -without
// leaves out actions by name, which helps to narrow down a failure.
//
// With -limits, TestLimits sends the calls in limit_probes_test.go at and past their limits. It fails
// if a node exits or passes a cap on its memory, or if a delete is held up.
package fuzz
