package await

import "context"

// Mutex is for a lock that is held while its holder waits for time or for the network. In a test in virtual time,
// the clock would stand still for as long as another goroutine waited for a sync.Mutex. The zero value is ready.
type Mutex struct{ locks Locks[struct{}] }

// Lock takes the lock, however long that takes.
func (m *Mutex) Lock() { _ = m.locks.Lock(context.Background(), struct{}{}) } // That context never ends.

// Unlock releases it.
func (m *Mutex) Unlock() { m.locks.Unlock(struct{}{}) }
