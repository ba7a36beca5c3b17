package task

// Simulated is a task that a simulator steps. It tells its machine that it may block, so the simulator must not let it.
type Simulated struct{ task Task }

// NewSimulated returns a task whose Wake calls a function.
func NewSimulated(wake func()) *Simulated { return &Simulated{Task{simulated: wake}} }

// Step steps a machine until it is done or has to wait. It must then be stepped again by wakeAt, unless that is math.MaxInt64.
func (s *Simulated) Step(m Machine) (done bool, wakeAt int64) {
	for {
		s.task.wakeAt = never
		if status := m.Step(&s.task); status == Done || status == Waiting {
			return status == Done, s.task.wakeAt
		}
	}
}
