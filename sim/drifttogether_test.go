package sim

import (
	"fmt"
	"testing"
	"time"
)

// A cut-off host has restarted, so it dates Ann's edit by its own clock alone. That is 8 s off at the removal, and has drifted right by the heal.
func TestClocksThatDriftTogetherGiveNoWrongVerdict(t *testing.T) {
	const apart, lasts = 8 * time.Second, 400 * time.Second
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("saved before the removal: ", early), func(t *testing.T) {
			d := newDesk(t, 3)
			w, saver := d.w, d.hosts[0]
			off, removal := apart, epoch.Add(2*time.Minute)
			if !early {
				off = -apart
			}
			for _, p := range []*peer{saver, d.ann} {
				p.drift = -float64(off) / float64(lasts)
				p.setClock(off - time.Duration(p.drift*float64(removal.Sub(epoch))))
			}
			w.run(30 * time.Second)
			w.net.split(saver, d.ann)
			saver.restart()
			var edit *write
			save := func() {
				edit = d.story(d.ann, 100)
				w.within(time.Second, "it is saved", edit.isSaved)
			}
			if w.run(removal.Sub(w.now) - 3*time.Second); early {
				save()
			}
			w.run(removal.Sub(w.now))
			w.must(d.remove(d.owner, d.ann, d.root))
			if w.run(3 * time.Second); !early {
				save()
			}
			w.run(removal.Add(lasts).Sub(w.now))
			w.net.heal()
			d.converge(2 * time.Minute)
			if w.run(time.Minute); early && edit.lateOn(d.owner) {
				t.Error("an edit that was saved before the removal is late")
			} else if !early && !edit.setAsideOn(d.owner) {
				t.Error("an edit from after the removal counts")
			}
		})
	}
}
