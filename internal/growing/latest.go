package growing

import (
	"maps"

	"github.com/parcelbright/tidewater/internal/schema"
)

// latest maps each key to its newest version. Integer keys have a map of their
// own, which is half the size and quicker to hash. The zero value is empty.
type latest struct {
	ints   map[int64]*version
	others map[schema.Key]*version
}

func (l *latest) len() int { return len(l.ints) + len(l.others) }

func (l *latest) get(key schema.Key) *version {
	if key.Str == "" {
		return l.ints[key.Int]
	}
	return l.others[key]
}

func (l *latest) set(key schema.Key, v *version) {
	if l.ints == nil {
		*l = l.compacted()
	}
	if key.Str == "" {
		l.ints[key.Int] = v
	} else {
		l.others[key] = v
	}
}

func (l *latest) delete(key schema.Key) {
	if key.Str == "" {
		delete(l.ints, key.Int)
	} else {
		delete(l.others, key)
	}
}

// compacted returns a copy that has no more room than it needs.
func (l *latest) compacted() latest {
	return latest{maps.Collect(maps.All(l.ints)), maps.Collect(maps.All(l.others))}
}
