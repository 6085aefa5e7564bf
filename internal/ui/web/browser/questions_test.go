//go:build browser

package browser

import (
	"testing"

	"harborline/tools/testnet"
)

func TestAWriterAnswersWhatAMergeAsks(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Petrov said that the ramp was unsafe.\n\nMore to come.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.cut()
	a.retype("unsafe", "sound", "More to come.", "More to come. We rang Petrov.")
	a.see("On this device only")
	b.retype("Petrov", "A clerk")
	b.see("Saved on all hosts")
	mend()
	for _, who := range people {
		who.editorReads("A clerk said that the ramp was sound.\n\nMore to come. We rang Petrov.\n")
		who.see("kept from new readers", "Petrov", "check how it reads")
	}
	n.wantNoCopy(t)
	b.click("Keep the words")
	for _, who := range people {
		who.seeNo(".banner", "kept from new readers")
	}
	if open := must(n.editor.Questions(t.Context(), testnet.Doc(draft)))(t); len(open) > 0 {
		t.Errorf("%+v are still open", open)
	}
}
