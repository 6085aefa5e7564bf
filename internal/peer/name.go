package peer

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"harborline/client"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// normalName is the form in which names are stored and compared.
func normalName(name string) string { return norm.NFC.String(strings.TrimSpace(name)) }

// cleanName checks the name of a person, space or group, and returns its normal form.
func cleanName(name string) (string, error) {
	name = normalName(name)
	var fault string
	switch {
	case !strings.ContainsFunc(name, hasInk):
		fault = "is empty"
	case len(name) > maxName:
		fault = "is too long"
	case !utf8.ValidString(name) || strings.ContainsFunc(name, isInvisible):
		fault = "has a control character"
	case strings.ContainsAny(name, "/:") || name[0] == '@':
		fault = "has a / or a :, or starts with @"
	case isID(name) || identity.IsCard(name):
		fault = "looks like an ID or a card"
	default:
		return name, nil
	}
	return "", client.Errorf(client.CodeInvalid, "the name %q %s", clip(name), fault).
		WithHint("use 1 to %d bytes of ordinary text, with no / or :", maxName)
}

// nameOrNothing drops a name from another peer that this one would have refused.
func nameOrNothing(name string) string {
	name, _ = cleanName(name)
	return name
}

// isInvisible reports whether r can move a terminal's cursor or reorder the text around it.
func isInvisible(r rune) bool {
	return unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// hasInk reports whether r leaves a mark. Several characters besides the spaces leave none.
func hasInk(r rune) bool {
	const blankBraille = '\u2800'
	return r != blankBraille && !unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
}

func isID(text string) bool {
	_, err := codec.ParseID[[32]byte]("ID", strings.ToLower(text))
	return err == nil
}

// clip shortens text that is echoed in an error.
func clip(text string) string {
	if len(text) <= maxName {
		return text
	}
	return strings.ToValidUTF8(text[:maxName], "") + "…"
}

// withPrefix returns the IDs that start with prefix, if it is long enough to stand for one.
func withPrefix[ID ~[32]byte](ids []ID, prefix string) (found []ID) {
	if len(prefix) < minIDPrefix {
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

// hexes formats IDs. The result is never nil, so that it is a list in JSON.
func hexes[ID ~[32]byte](ids []ID) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = codec.FormatID(id)
	}
	return texts
}

// parseID reads an ID that a user gave. what is as in "blob hash".
func parseID[ID ~[32]byte](what, text string) (ID, error) {
	id, err := codec.ParseID[ID](what, strings.ToLower(strings.TrimSpace(text)))
	if err != nil {
		return id, client.Errorf(client.CodeInvalid, "%q is not a %s", clip(text), what).WithHint("give all 64 hexadecimal digits")
	}
	return id, nil
}

func ambiguous[ID ~[32]byte](what, name string, ids []ID) error {
	err := client.Errorf(client.CodeAmbiguous, "%q fits %d %s", clip(name), len(ids), what)
	err.Candidates = hexes(codec.SortIDs(ids))
	return err.WithHint("give the ID of the one that you mean")
}

// hexOrEmpty formats an ID, or nothing for the zero ID.
func hexOrEmpty[ID ~[32]byte](id ID) string {
	if id == (ID{}) {
		return ""
	}
	return codec.FormatID(id)
}
