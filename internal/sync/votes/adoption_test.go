package votes

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

func TestOnlyAVoterThatKnewOfAdoptionOpposesByIt(t *testing.T) {
	r := newRace()
	root, admin := r.g.Space().Root(), identity.NewDevice(identity.NewRecovery())
	for _, step := range []struct{ by, to *identity.Device }{{r.owner, admin}, {admin, identity.NewDevice(identity.NewRecovery())}} {
		_, records, err := r.g.GrantCard(step.by, step.to.Card(), authority.Terms{Scope: root, Level: authority.Admin})
		for _, record := range must(records, err) {
			must(record, r.g.Add(record))
		}
	}
	who := authority.Audience{Person: admin.Person()}
	removal, leaving := must(r.g.Remove(r.owner, who, root, true))[0], must(r.g.Remove(admin, who, root, false))[0]
	must(removal, r.g.Add(removal))
	must(leaving, r.g.Add(leaving))
	for adopts, want := range map[bool]Verdict{true: Void, false: Open} {
		r.book = Book{}
		for host := range r.hosts {
			r.cast(host, Vote{Heads: []authority.RecordID{removal.ID()}, Adopts: adopts})
		}
		if got := r.book.Judge(r.g, leaving, r.electorate); got != want {
			t.Errorf("with Adopts %v: verdict %d, want %d", adopts, got, want)
		}
	}
}
