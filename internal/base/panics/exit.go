package panics

import "sync"

// WaitOrExit waits for some goroutines, unless the caller is panicking, in which case it ends the
// process. It must be deferred directly. A role defers it in place of the group's Wait, which would
// hold up the panic for ever and leave a node that says it is ready but has stopped working.
func WaitOrExit(goroutines *sync.WaitGroup) {
	if recovered := recover(); recovered != nil {
		exit(capture(recovered))
	}
	goroutines.Wait()
}

// exit ends the process with a panic. On this goroutine the panic would first run the deferred
// calls, and some of those wait for goroutines that nothing has told to stop.
func exit(p *captured) {
	go panic(p)
	select {}
}
