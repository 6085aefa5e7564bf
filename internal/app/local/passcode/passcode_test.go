package passcode_test

import (
	"strings"
	"testing"

	"harborline/internal/app/local/passcode"
)

func TestACodeIsReadAsPeopleTypeIt(t *testing.T) {
	code := passcode.New()
	if code.Reveal() == passcode.New().Reveal() {
		t.Fatal("two codes are the same")
	}
	typed := " " + strings.ToUpper(strings.ReplaceAll(code.Reveal(), " ", ", ")) + ".\r\n"
	if again, err := passcode.Parse(typed); err != nil || again.Reveal() != code.Reveal() {
		t.Errorf("%q gives %q, %v", typed, again.Reveal(), err)
	}
	for text, want := range map[string]string{
		"abacus zoom": "that has 2",
		"abacus zoom cactus harbourr oyster pelican": "word 4",
	} {
		if _, err := passcode.Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestACodeAlwaysStandsForTheSameIdentity(t *testing.T) {
	code, err := passcode.Parse("abacus zoom cactus unvocal oyster pelican")
	if err != nil {
		t.Fatal(err)
	}
	if got := code.Device(); got.Person().String()[:16]+got.ID().String()[:16] != "7b613a1811be32f047bb98131d82284d" {
		t.Errorf("it stands for %v of %v", got, got.Person())
	}
}
