package gate_test

import (
	"testing"

	"harborline/internal/sync/protocol"
)

func TestAWitnessTellsOnlyThoseWhoHoldTheScope(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Evidence{Dated: &protocol.Dated{}, Witnessed: &protocol.Witnessed{Scope: s.desk}}, s.host, s.reporter)
}

func TestDatedReceiptsAreShownOnlyToHosts(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Dated{}, s.host, s.reporter, s.colleague, s.former)
	s.expect(&protocol.Evidence{Dated: &protocol.Dated{}}, s.host)
	s.expect(&protocol.RunKey{}, s.host)
}
