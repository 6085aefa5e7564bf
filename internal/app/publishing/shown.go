package publishing

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/content/vault"
)

// shownMark parts the door's question from the public state that was shown with it.
const shownMark = "."

// publicState names what a person takes for granted when they agree to publish a story: its withdrawals, and its public names.
// A colleague may take a source out of either while the question is open.
func (s *Service) publicState(story vault.Doc) (string, error) {
	register := s.Publications()
	copies, err := register.AllCopies(story)
	var names []string
	for _, c := range copies {
		if c.Up() {
			names = append(names, c.Public.Path)
		}
	}
	slices.Sort(names)
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q", register.LatestRecall(story), names))
	return fmt.Sprintf("%.16x", sum[:]), err
}
