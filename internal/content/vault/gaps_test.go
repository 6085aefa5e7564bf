package vault

import (
	"errors"
	"testing"

	"harborline/internal/authority"
)

func TestAnEarlierVersionWhoseKeyIsDueIsNotLeftOut(t *testing.T) { keyIsDue(t, 0) }

func TestAVersionWhoseKeyIsDueIsNotLeftOutOfALongHistory(t *testing.T) { keyIsDue(t, maxListedSaves) }

func keyIsDue(t *testing.T, later int) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		first := o.put(r.root, "story", "one")
		o.put(r.root, "story", "two")
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		for range later {
			o.put(r.root, "story", "two")
		}
		r.settle()
		newcomer.cannotOpen(first)
		o.setOffline(true)
		r.host.record(func(g *authority.Graph) ([]*authority.Record, error) {
			grant, err := g.Grant(o.device, authority.Terms{Scope: r.root.ID, Level: authority.Read, To: authority.Audience{Person: newcomer.device.Person()}})
			return []*authority.Record{grant}, err
		})
		r.settle()
		newcomer.expect(r.root, "story", "two")
		if log := ok(newcomer.Log(r.root, first.Resource)); len(log) != 2+later || !log[0].Locked {
			t.Errorf("while the key is due, the history has %d versions, from %+v", len(log), log[0])
		}
		if _, err := newcomer.Open(r.root, first.Resource, first.Version); !errors.Is(err, ErrNoKey) {
			t.Errorf("while the key is due, the answer is %v", err)
		}
		o.setOffline(false)
		r.settle()
		newcomer.canOpen(first)
	})
}
