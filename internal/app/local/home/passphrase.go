package home

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"harborline/schema"
)

// ParsePassphrase takes the first line of what was typed, in a form that does not depend on the keyboard or editor.
func ParsePassphrase(text string) (Passphrase, error) {
	line, _, _ := strings.Cut(text, "\n")
	if line = strings.TrimSuffix(line, "\r"); line == "" {
		return "", schema.Errorf(schema.CodeInvalid, "the passphrase is empty").WithHint("use several words, on the first line")
	}
	return Passphrase(norm.NFC.String(line)), nil
}

// OptionalPassphrase is [ParsePassphrase] for a field that may be left empty, to have none.
func OptionalPassphrase(text string) (Passphrase, error) {
	if text == "" {
		return "", nil
	}
	return ParsePassphrase(text)
}
