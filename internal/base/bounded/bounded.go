// Package bounded has a map that forgets its oldest entries, for state that callers could otherwise grow without limit.
package bounded

// Map keeps at least the Size entries that were put last, and at most twice as many.
type Map[K comparable, V any] struct{ newer, older map[K]V }

// Size is how many entries a Map is sure to keep.
const Size = 1 << 14

// Put adds or replaces an entry.
func (m *Map[K, V]) Put(key K, value V) {
	if m.newer == nil || len(m.newer) == Size {
		m.newer, m.older = map[K]V{}, m.newer
	}
	m.newer[key] = value
}

// Get returns an entry.
func (m *Map[K, V]) Get(key K) (V, bool) {
	value, ok := m.newer[key]
	if !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

// Take removes an entry and returns it.
func (m *Map[K, V]) Take(key K) (V, bool) {
	value, ok := m.Get(key)
	delete(m.newer, key)
	delete(m.older, key)
	return value, ok
}
