// Package uptime reads the machine's boot clock. Nobody can set that, and it runs on while a process is stopped or the machine sleeps.
package uptime

import (
	"sync"
	"time"
)

var thisBoot = sync.OnceValue(bootID)

// Read returns the name of this boot of the machine, and how long ago it was. The name is empty if the system does not tell both.
func Read() (boot string, since time.Duration) {
	since, err := sinceBoot()
	if err != nil {
		return "", 0
	}
	return thisBoot(), since
}
