// Package mutants checks the checks. It plants one bug at a time in a build of
// the production code, and requires the fault suite or the simulator to report
// the promise that the bug breaks. No file in the tree is changed.
//
//	go test ./test/mutants                         every bug still fits and compiles
//	make mutants                                   every bug is caught
//	go test ./test/mutants -plant -v -run Caught/6 those of promise 6
//
// When a bug no longer fits the code, plant the same mistake in the new code.
// When one survives, strengthen the checks, and tell it in journal/testing/planted-bugs.md.
package mutants
