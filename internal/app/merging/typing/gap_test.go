package typing_test

import (
	"fmt"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func (d desk) erase(held client.Typed) {
	d.t.Helper()
	must(d.Erase(d.t.Context(), client.EraseRequest{Doc: d.doc, Version: held.Base[0]}))(d.t)
}

func TestAnErasureResetsNobodyWhoIsTyping(t *testing.T) {
	t.Parallel()
	for name, erased := range map[string]int{"the first version": 0, "the whole state": 1, "a save": 2, "the save at which they parted": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, "A.")
			past := []client.Typed{d.open()}
			for _, text := range []string{"B.", "C.", "D."} {
				past = append(past, d.save(past[len(past)-1], text, together))
			}
			ann, bob := d.save(past[3], "Ann.", together), d.save(past[3], "Bob.", together)
			d.erase(past[erased])
			ann = d.save(ann, "Ann, unaware.", together)
			for steps, held := range map[string]client.Typed{"to Bob.": ann, "to Ann., to Ann, unaware.": bob} {
				if got := d.catchUp(held); got.Reset || len(got.Base) != 2 || labels(got) != steps {
					t.Fatalf("an editor is led to %d versions by %q, with reset %v; want %q", len(got.Base), labels(got), got.Reset, steps)
				}
			}
			d.save(d.catchUp(ann), "Both.", together)
			if got := d.open(); got.Origin != ann.Origin || erased > 0 && labels(got) != "to Both." {
				t.Errorf("a newcomer gets %q, on the origin %s and not %s", labels(got), got.Origin, ann.Origin)
			}
		})
	}
}

func TestAnEditorThatMissedErasedEditsBeginsAtTheText(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "A.")
	behind := d.save(d.open(), "B. Robin.", together)
	cut := d.save(behind, "B.", together)
	last := d.save(cut, "B. C.", together)
	d.erase(cut)
	for _, got := range []client.Typed{d.catchUp(behind), d.open()} {
		if !got.Reset || labels(got) != "plain[]" || got.Origin != last.Base[0] {
			t.Errorf("the steps are %q, with reset %v", labels(got), got.Reset)
		}
	}
	if got := d.catchUp(d.save(behind, "Now. B. Robin.", together)); len(got.Base) != 1 {
		t.Errorf("an editor is to join by %q, which lacks the cut", labels(got))
	}
}

func TestAfterThinningIdleEditorsAndNewcomersShareAnOrigin(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "A.")
	thinned := d.save(d.save(d.open(), "B.", longAgo), "C.", longAgo)
	last := d.save(thinned, "D.", longAgo)
	d.erase(thinned)
	idle, newcomer := d.catchUp(last), d.open()
	if idle.Origin != newcomer.Origin || d.catchUp(idle).Reset {
		t.Fatalf("the origins are %s and %s", idle.Origin, newcomer.Origin)
	}
	d.put(last, "E.")
	if got := d.catchUp(idle); got.Reset || labels(got) != "plain[], plain[0]" {
		t.Errorf("a plain write comes as %q, with reset %v", labels(got), got.Reset)
	}
}

func TestAPlainVersionIsNotDerivedAgainFromAnotherParent(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "A.")
	typed := d.save(d.save(d.open(), "B."), "C.")
	held := d.catchUp(d.put(typed, "D."))
	d.erase(typed)
	if got := d.open(); got.Origin == held.Origin || d.catchUp(held).Origin != got.Origin {
		t.Errorf("a newcomer gets %q, on the origin whose edits were derived from the erased version", labels(got))
	}
}

func TestEditorsOnDifferentOriginsComeToShareOne(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "One.\n\nTwo.\n")
	ann := d.save(d.open(), "One.\n\nTwo.\n\nThree.\n", together)
	bob := must(d.Typed(t.Context(), client.TypedRequest{Doc: d.doc, Afresh: true}))(t)
	ann, bob = d.save(ann, "One. Ann.\n\nTwo.\n\nThree.\n", together), d.save(bob, "One.\n\nTwo.\n\nThree. Bob.\n", together)
	first := d.catchUp(bob).Origin
	ann = d.save(ann, "One. Ann again.\n\nTwo.\n\nThree.\n", together)
	second := d.catchUp(ann).Origin
	third := d.catchUp(d.save(bob, "One.\n\nTwo.\n\nThree. Bob again.\n", together)).Origin
	if first != second || second != third {
		t.Errorf("the origin goes from %s to %s to %s", first, second, third)
	}
}

func TestOnlyThePeerWhoseOriginGivesWayMergesWhileItsEditorTypes(t *testing.T) {
	t.Parallel()
	const text = "One.\n\nTwo.\n"
	ann := newDesk(t, text)
	bob := ann
	bob.Peer = testnet.New(t, peer.InitOptions{Name: "Reporter"}, ann.host)
	bob.Config.TypingSlack = testnet.Patience
	bob.Start().AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	ann.Share(bob.Peer, "desk", client.Write)
	tries := 0
	// After a pause peers merge in the background, so a stall of the machine spoils a try.
	testnet.Eventually(t, "a fork that one peer leaves to the other", func() error {
		tries++
		name := fmt.Sprint("desk:", tries)
		ann.doc.Resource = ann.Write(name, "Start.", client.Saved).Resource
		bob.doc = ann.doc
		onFirst := ann.save(ann.open(), text, together)
		onLast := client.Typed{Base: onFirst.Base, Origin: onFirst.Base[0], Whole: true}
		stays, givesWay := onFirst, onLast
		if stays.Origin > givesWay.Origin {
			stays, givesWay = givesWay, stays
		}
		bob.AwaitText(name, text)
		givesWay = bob.save(givesWay, "One.\n\nTwo. Bob.\n", together)
		ann.AwaitText(name, "One.\n\nTwo. Bob.\n")
		stays = ann.save(stays, "One. Ann.\n\nTwo.\n", together)
		if got := ann.catchUp(stays); len(got.Steps) > 0 {
			return fmt.Errorf("the peer whose origin stays has merged: %s", labels(got))
		}
		testnet.Eventually(t, "the other to give way", func() error {
			if got := bob.catchUp(givesWay); got.Origin != stays.Origin {
				return fmt.Errorf("its origin is %s", got.Origin)
			}
			return nil
		})
		return nil
	})
}
