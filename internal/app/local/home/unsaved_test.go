package home

import (
	"testing"

	"harborline/schema"
)

func TestUnsavedWorkIsNotCalledAbsentWhileAHomeIsHalfSealed(t *testing.T) {
	const passphrase = "several long words"
	h := unlock(t, usedHome(t), "")
	must(t, h.SetPassphrase("", passphrase))
	s, err := h.readSecrets(passphrase)
	must(t, err)
	must(t, h.rewriteSettings(s.key, s.key)) // Sealing begins with that.
	if _, err := h.Unsaved(passphrase); schema.CodeOf(err) != schema.CodeUnavailable {
		t.Errorf("half-way, it gives %v", err)
	}

	must(t, h.seal(s, passphrase))
	work, err := h.Unsaved(passphrase)
	must(t, err)
	if !work.Has(secret + "/" + secret + ".md") {
		t.Error("the work is gone")
	}
}
