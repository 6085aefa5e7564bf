package door

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/local/input"
	"harborline/schema"
)

// Question returns the [schema.Disclosure.Question] for what a person is shown about some subject.
// The warnings have a part of their own, since whoever chooses to keep the metadata changes those.
func Question(subject string, d schema.Disclosure) string {
	what := sha256.Sum256(fmt.Appendf(nil, "%q %q %t %q", subject, d.Version, d.Anyone, d.Readers))
	warnings := sha256.Sum256(fmt.Appendf(nil, "%q", d.Warnings))
	return fmt.Sprintf("%x-%x", what[:16], warnings[:16])
}

// Agreed fails if consent is the answer to another question than d, or if it is needed and lacking.
func Agreed(consent schema.Consent, name string, d schema.Disclosure, needed bool) error {
	what, _, _ := strings.Cut(d.Question, "-")
	answers := consent.Answers == d.Question || consent.KeepMetadata && strings.HasPrefix(consent.Answers, what+"-")
	switch {
	case consent.Answers != "" && !answers:
		return ErrChanged(name)
	case needed && !consent.Confirmed:
		return audience.Held(name, d)
	}
	return nil
}

// ErrChanged is the refusal of an answer that no longer fits.
func ErrChanged(name string) error {
	return schema.Errorf(schema.CodeConflict, "%q has changed since you were asked, or its readers have", input.Clip(name)).
		WithHint("nothing was sent; look at it as it is now, and try again")
}
