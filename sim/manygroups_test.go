package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/slow"
)

// Hosts compare two sets for each group, which here are more than a channel's queue holds.
func TestARestartedHostCatchesUpInASpaceWithThousandsOfGroups(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, 1)
	hosts := []*peer{w.host("host0"), w.host("host1")}
	s := w.space(w.person("owner"), hosts...)
	w.run(5 * time.Second)
	_, err := s.change(s.owner, func(g *authority.Graph) (groups []*authority.Record, err error) {
		for len(groups) < 4500 && err == nil {
			var group *authority.Record
			group, err = g.Group(s.owner.device, s.root, identity.NewSeed())
			groups = append(groups, group)
		}
		return groups, err
	})
	w.must(err)
	w.run(20 * time.Second)
	hosts[1].node.Commit()
	hosts[1].crash()
	missed := s.write(s.owner, s.root, "missed")
	w.within(30*time.Second, "it is saved", missed.isSaved)
	s.owner.crash()
	hosts[1].start()
	w.within(time.Minute, "the host has caught up", func() bool {
		return hosts[1].stored[missed.entry.Version] != 0 && hosts[1].node.Freshness(s.id, s.root).State.Current()
	})
}
