package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Without hosts, a writer's device vouches for all that it had before a cut came into its records.
func TestKnownIssueAThiefsEditCountsIfItComesBeforeTheRetirementIsPassedOn(t *testing.T) {
	n, _ := loseTheOnlyWriter(t)
	w := n.w
	notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
	w.must(err)
	passOn := func(by *peer) {
		_, err := n.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
			return g.RelayNotices(identity.Card{Retirements: []identity.Retirement{notice}})
		})
		w.must(err)
	}
	w.net.heal()
	w.net.split(n.ada)
	passOn(n.ada)
	late := n.write(n.laptop, n.root, "late")
	w.within(time.Minute, "the device that made the retirement has it", late.reaches(n.owner))
	n.laptop.crash()
	passOn(n.owner)
	w.net.heal()
	if w.run(2 * time.Minute); !late.currentOn(n.owner) || !late.currentOn(n.ada) {
		t.Error("the thief's edit no longer counts, so ask for that here and take the known issue out of the README")
	}
}
