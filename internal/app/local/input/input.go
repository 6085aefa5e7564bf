// Package input checks and reads what a user types: names, IDs, cards and levels.
package input

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// NormalName is the form in which names are stored and compared.
func NormalName(name string) string { return norm.NFC.String(strings.TrimSpace(name)) }

// CleanName checks the name of a person, space or group, and returns its normal form.
func CleanName(name string) (string, error) {
	name = NormalName(name)
	var fault string
	switch {
	case !strings.ContainsFunc(name, HasInk):
		fault = "is empty"
	case len(name) > maxName:
		fault = "is too long"
	case !utf8.ValidString(name) || strings.ContainsFunc(name, IsInvisible):
		fault = "has a control character"
	case strings.ContainsAny(name, "/:") || name[0] == '@':
		fault = "has a / or a :, or starts with @"
	case isID(name) || identity.IsCard(name):
		fault = "looks like an ID or a card"
	default:
		return name, nil
	}
	return "", schema.Errorf(schema.CodeInvalid, "the name %q %s", Clip(name), fault).
		WithHint("use 1 to %d bytes of ordinary text, with no / or :", maxName)
}

// NameOrNothing drops a name from another peer that this one would have refused.
func NameOrNothing(name string) string {
	name, _ = CleanName(name)
	return name
}

// IsInvisible reports whether r can move a terminal's cursor or reorder the text around it.
func IsInvisible(r rune) bool {
	return unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// HasInk reports whether r leaves a mark. Several characters besides the spaces leave none.
func HasInk(r rune) bool {
	const blankBraille = '\u2800'
	return r != blankBraille && !unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
}

func isID(text string) bool {
	_, err := codec.ParseID[[32]byte]("ID", strings.ToLower(text))
	return err == nil
}

// Clip shortens text that is echoed in an error.
func Clip(text string) string {
	if len(text) <= maxName {
		return text
	}
	return strings.ToValidUTF8(text[:maxName], "") + "…"
}

// WithPrefix returns the IDs that start with prefix, if it is long enough to stand for one.
func WithPrefix[ID ~[32]byte](ids []ID, prefix string) (found []ID) {
	if len(prefix) < MinIDPrefix {
		return nil
	}
	prefix = strings.ToLower(prefix)
	for _, id := range ids {
		if strings.HasPrefix(codec.FormatID(id), prefix) {
			found = append(found, id)
		}
	}
	return found
}

// ParseID reads an ID that a user gave. what is as in "blob hash".
func ParseID[ID ~[32]byte](what, text string) (ID, error) {
	id, err := codec.ParseID[ID](what, strings.ToLower(strings.TrimSpace(text)))
	if err != nil {
		return id, schema.Errorf(schema.CodeInvalid, "%q is not a %s", Clip(text), what).WithHint("give all 64 hexadecimal digits")
	}
	return id, nil
}

// Ambiguous is the refusal of a name that fits several IDs.
func Ambiguous[ID ~[32]byte](what, name string, ids []ID) error {
	err := schema.Errorf(schema.CodeAmbiguous, "%q fits %d %s", Clip(name), len(ids), what)
	err.Candidates = apitypes.IDs(codec.SortIDs(ids))
	return err.WithHint("give the ID of the one that you mean")
}

// CheckWaiting is called before a change, so that a bad wait changes nothing.
func CheckWaiting(w schema.Waiting) error {
	if w.Timeout < 0 {
		return schema.Errorf(schema.CodeInvalid, "the timeout %v is negative", time.Duration(w.Timeout))
	}
	return nil
}

// ParseCard reads a person's card.
func ParseCard(text string) (identity.Card, error) {
	card, err := identity.ParseCard(text)
	if err != nil {
		return card, schema.Errorf(schema.CodeInvalid, "%v", err).
			WithHint("ask them to run `harborline id`, and paste the whole card")
	}
	return card, nil
}

// ParseLevel reads the name of a level.
func ParseLevel(name schema.Level) (authority.Level, error) {
	level, err := authority.ParseLevel(string(name))
	if err != nil {
		return level, schema.Errorf(schema.CodeInvalid, "%q is not a level", Clip(string(name))).WithHint("use hold, read, comment, write or admin")
	}
	return level, nil
}

// ParseRecovery reads the text of a recovery file.
func ParseRecovery(text string) (*identity.Recovery, error) {
	recovery, err := identity.ParseRecovery([]byte(text))
	if err != nil {
		return nil, schema.Errorf(schema.CodeInvalid, "the recovery code is incomplete or mistyped").
			WithHint("check each group; it starts with hlrecovery1; give the file that `harborline init` wrote, or - and then type the secret that it showed")
	}
	return recovery, nil
}

// ResolveAll resolves each text, and stops at the first that fails.
func ResolveAll[T any](texts []string, resolve func(string) (T, error)) ([]T, error) {
	all := make([]T, len(texts))
	for i, text := range texts {
		var err error
		if all[i], err = resolve(text); err != nil {
			return nil, err
		}
	}
	return all, nil
}
