package query

import (
	"testing"
	"testing/fstest"
)

func TestMemoryIsLowOnAFullMachineOrInAFullContainer(t *testing.T) {
	const roomy, full = "MemTotal:  1000 kB\nMemFree: 5 kB\nMemAvailable:  400 kB\n", "MemTotal:  1000 kB\nMemAvailable:  60 kB\n"
	for name, c := range map[string]struct {
		meminfo, limit, stat string
		low                  bool
	}{
		"no figures":                   {},
		"a machine with room":          {roomy, "max\n", "anon 950\n", false},
		"a full machine":               {full, "max\n", "", true},
		"a container full of cache":    {roomy, "1000\n", "anon 500\nfile 490\n", false},
		"a container full of its data": {roomy, "1000\n", "anon 950\nanon_thp 10\n", true},
	} {
		root := fstest.MapFS{
			"proc/meminfo": {Data: []byte(c.meminfo)}, "sys/fs/cgroup/memory.max": {Data: []byte(c.limit)}, "sys/fs/cgroup/memory.stat": {Data: []byte(c.stat)},
		}
		if got := spareMemory(root) < 0; got != c.low {
			t.Errorf("%s: low is %t", name, got)
		}
	}
}
