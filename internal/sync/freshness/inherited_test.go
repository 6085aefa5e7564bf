package freshness

import (
	"testing"
	"time"
)

func TestWhichProcessesAnInheritedProofHasOutlived(t *testing.T) {
	born := time.Unix(1e9, 0)
	c := NewCopy(born, born, false)
	c.Resume(born, true)
	c.Inherit(Legacy{Ended: born.Add(-29 * time.Minute)})
	for ago, want := range map[time.Duration]bool{
		time.Minute:      false,
		30 * time.Minute: false,
		31 * time.Minute: false, // The clocks may have drifted.
		33 * time.Minute: true,
	} {
		if c.Outlived(born.Add(time.Minute), ago) != want {
			t.Errorf("a proof that ended 30 minutes ago covers a process from %v ago: %t", ago, !want)
		}
	}
}
