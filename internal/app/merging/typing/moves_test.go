package typing_test

import (
	"testing"

	"harborline/client"
)

func TestEditorsDoNotCombineAMoveThatTheMergeOfTextsWouldFollow(t *testing.T) {
	t.Parallel()
	const ( // They are sentences of one paragraph.
		ferry  = "The ferry stopped running on a wet morning in March. "
		ramp   = "The council said that the old ramp was unsafe. "
		longer = "The council said that the old ramp was unsafe. It is forty years old. "
		queue  = "Nora Pell has queued for a small launch ever since. "
		report = "A report is expected before the summer.\n"
	)
	revising := func(save *client.TypedSave) { save.Revises = true }
	for name, c := range map[string]struct {
		other    string
		how      func(*client.TypedSave)
		combined bool
	}{
		"both move it at once":           {ramp + ferry + queue + report, revising, false},
		"the other writes on apart":      {ferry + longer + queue + report, longAgo, false},
		"the other writes on in company": {ferry + longer + queue + report, func(*client.TypedSave) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, ferry+ramp+queue+report)
			start := d.open()
			d.save(start, ferry+queue+ramp+report, revising)
			d.save(start, c.other, c.how)
			if got := d.catchUp(start); (len(got.Base) == 2) != c.combined {
				t.Errorf("the editor goes on from %v", got.Base)
			}
		})
	}
}
