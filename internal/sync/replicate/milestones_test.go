package replicate

import (
	"testing"

	"harborline/internal/sync/protocol"
)

func TestWhichMilestonesShowARollback(t *testing.T) {
	own := ownMilestones{disk: 1, times: []int64{10, 20, 41}, found: 20, started: 40, earlier: map[uint64]bool{3: true}}
	for name, c := range map[string]struct {
		shown  protocol.Milestone
		forgot bool
	}{
		"one that is stored": {protocol.Milestone{Disk: 1, At: 20}, false},
		"one that is not":    {protocol.Milestone{Disk: 1, At: 30}, true},
		"an earlier disk's":  {protocol.Milestone{Disk: 2, At: 5}, false},
		"an earlier disk's, which a slow clock put after this one's first": {protocol.Milestone{Disk: 2, At: 15}, false},
		"that of a disk whose votes are here, whatever its date":           {protocol.Milestone{Disk: 3, At: 30}, false},
		"a later disk's, before this start":                                {protocol.Milestone{Disk: 2, At: 30}, true},
		"that of a copy that runs as well":                                 {protocol.Milestone{Disk: 2, At: 42}, false},
	} {
		if got := own.forgot(&c.shown); got != c.forgot {
			t.Errorf("%s: forgot is %v", name, got)
		}
	}
}
