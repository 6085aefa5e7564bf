package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

var adminWithLastDay = authority.Terms{Level: authority.Admin, Until: 4_000_000_000}

func TestAnErasureOutlastsNewTermsOnlyIfItsSignerKeptTheRight(t *testing.T) {
	writer := authority.Terms{Level: authority.Write}
	for name, c := range map[string]struct {
		terms  []authority.Terms
		erased bool
	}{
		"a last day":              {[]authority.Terms{adminWithLastDay}, true},
		"a writer now":            {[]authority.Terms{writer}, false},
		"a writer for some while": {[]authority.Terms{writer, adminWithLastDay}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			story := d.story(d.ann, 100)
			d.converge(5 * time.Second)
			d.w.net.split(d.admin)
			x := d.erase(d.admin, story, true)
			for _, terms := range c.terms {
				d.share(d.admin, terms)
			}
			d.w.run(10 * time.Second)
			d.w.net.heal()
			d.w.within(time.Minute, "the hosts decide", func() bool { return x.progress().Refused || x.isConfirmed() })
			if d.w.run(time.Minute); x.isConfirmed() != c.erased || d.bert.has(d.id, story.entry.Version) == c.erased {
				t.Errorf("it is %+v", x.progress())
			}
		})
	}
}

func TestAnOrderThatAnEarlierReleaseRefusedForNewTermsDoesNotGoOff(t *testing.T) {
	d := newDesk(t, 3)
	story := d.story(d.ann, 100)
	d.converge(5 * time.Second)
	d.w.net.split(d.admin)
	stamp, err := d.admin.node.Stamp(d.id, d.root, authority.Admin)
	d.w.must(err)
	order := item.Order{Extent: item.WholeDocument, Nonce: d.w.items[story.entry.Version].Nonce}
	old, err := item.Sign(d.admin.device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()})
	d.w.must(err)
	d.w.must(d.admin.node.Publish(old, nil, false))
	d.share(d.admin, adminWithLastDay)
	d.w.run(10 * time.Second)
	d.w.net.heal()
	d.w.run(time.Minute)
	d.mustKeep(story)
}
