package mesh

import (
	"errors"
	"testing"
)

func TestAPeerCallsBackOnlyAListedPeerAtItsListedAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, steady)
	asker, caller, other := w.hosts[0], w.hosts[1], w.hosts[2]
	call := asker.pool.to(caller.seed())
	if !must(call(t.Context(), &request{CallBack: asker.listen}))(t).Reached {
		t.Error("it was not reached at its own address")
	}
	if _, err := call(t.Context(), &request{CallBack: other.listen}); !errors.Is(err, errAbsent) {
		t.Error("asking for a call to another's address:", err)
	}
	if _, _, err := asker.ask(t.Context(), caller.seed(), &request{CallBack: asker.listen}); !errors.Is(err, errAbsent) {
		t.Error("asking as a stranger:", err)
	}
}

func TestPeersThatDoNotAnswerSayNothingOfThisOnesPort(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, steady)
	w.hosts[1].stop()
	if tried, _ := w.hosts[0].callbacks.check(t.Context()); tried {
		t.Error("a stopped peer counts as having called")
	}
}
