package dial

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/release"
)

func TestEveryRecentPeerOfAnotherVersionIsReported(t *testing.T) {
	s := &Service{Log: slog.New(slog.DiscardHandler)}
	s.mismatches.note(identity.DeviceID{}, mismatch{address: "long-ago:1", at: time.Now().Add(-2 * mismatchMemory)})
	if problem := s.VersionProblem(); problem != nil {
		t.Errorf("an old mismatch is reported: %v", problem)
	}
	for _, step := range []struct{ dialled, says string }{
		{"b:1 b:1", "the peer at b:1 speaks another"},
		{"a:1", "the peers at a:1, b:1 speak another"},
		{"c:1 d:1 e:1 f:1 g:1", "the peers at a:1, b:1, c:1, d:1, e:1 and 2 more speak another"},
	} {
		for address := range strings.FieldsSeq(step.dialled) {
			s.NoteMismatch(identity.DeviceID{address[0]}, address, release.Info{})
		}
		if problem := s.VersionProblem(); problem == nil || !strings.HasPrefix(problem.Message, step.says) {
			t.Errorf("got %v, want %q", problem, step.says)
		}
	}
}
