package sandbox

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

var starved Job

func init() {
	starved = NewJob("starved", Limits{Time: 400 * time.Millisecond, Memory: 128 << 20, Output: 1}, func([]byte, io.Writer) error {
		time.Sleep(time.Hour)
		return nil
	})
}

func TestOnlyAJobThatHasNotHadItsTimeIsWorthTryingAgain(t *testing.T) {
	if _, err := starved.Run(t.Context(), strings.NewReader("")); !errors.Is(err, ErrTime) || !errors.Is(err, ErrPassing) {
		t.Errorf("one that never got to compute gives %v", err)
	}
	for _, input := range []string{"panic", "flood"} {
		if _, err := probe.Run(t.Context(), strings.NewReader(input)); err == nil || errors.Is(err, ErrPassing) {
			t.Errorf("%s gives %v", input, err)
		}
	}
}
