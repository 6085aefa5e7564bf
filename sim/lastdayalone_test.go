package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestADeviceHonoursALastDayWhileTheHostsAreGone(t *testing.T) {
	w, n := newNewsroom(t, 1)
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.SetLease(n.owner.device, 72*60*60)
		return []*authority.Record{r}, err
	})
	w.must(err)
	temp := w.person("temp")
	n.grantFor(temp, 5*time.Minute)
	w.run(time.Minute)
	n.hosts[0].crash()
	w.within(3*time.Minute, "a write is delivered without the host", n.write(n.owner, n.root, "before").reaches(temp))
	w.run(5 * time.Minute)
	secret := n.write(n.owner, n.root, "secret")
	w.within(time.Minute, "a colleague gets the later write", secret.reaches(n.ada))
	if w.run(time.Minute); temp.received[secret.entry.Version] > 0 {
		t.Error("a write was sent after the last day")
	}
}
