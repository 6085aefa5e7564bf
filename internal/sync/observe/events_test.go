package observe

import (
	"io"
	"testing"
)

func TestALaterSuccessDoesNotHideAnObserversFailure(t *testing.T) {
	Event{}.Fail(io.EOF) // Nobody asks about this one.
	var failure error
	e := Event{Failure: &failure}
	e.Fail(io.EOF)
	if e.Fail(nil); failure == nil {
		t.Error("the failure was lost")
	}
}
