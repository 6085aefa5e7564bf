package release

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
)

func TestOnlyWhatWasSignedIsTaken(t *testing.T) {
	secret, key, _ := note.GenerateKey(rand.Reader, "coop")
	_, namesake, _ := note.GenerateKey(rand.Reader, "coop")
	program := Program{"linux-amd64", 4, sha256.Sum256([]byte("code"))}
	m := Manifest{"1.2.0", []Program{program}}
	signed, err := m.Sign(secret)
	if got, again := Open(signed, key); err != nil || again != nil || !reflect.DeepEqual(got, m) {
		t.Fatalf("%+v, %v, %v", got, err, again)
	}
	for name, c := range map[string][2]string{
		"another key": {signed, namesake}, "another version": {strings.Replace(signed, "1.2.0", "1.3.0", 1), key},
		"no signature": {signed[:strings.Index(signed, "\n\n")+1], key}, "nothing": {"", key},
	} {
		if _, err := Open(c[0], c[1]); !errors.Is(err, ErrNotSigned) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for content, want := range map[string]error{"code": nil, "cod": ErrWrongProgram, "code+": ErrWrongProgram, "CODE": ErrWrongProgram} {
		if _, err := io.ReadAll(program.Checked(strings.NewReader(content))); !errors.Is(err, want) {
			t.Errorf("%q: %v", content, err)
		}
	}
	for _, bad := range []Manifest{{"latest", m.Programs}, {"1.2.0", nil}, {"1.2.0", []Program{{"../x", 1, program.Sum}}}, {"1.2.0", []Program{{"a-b", MaxProgram + 1, program.Sum}}}} {
		if _, err := bad.Sign(secret); err == nil {
			t.Errorf("%+v was signed", bad)
		}
	}
}
