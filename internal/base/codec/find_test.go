package codec_test

import (
	"bytes"
	"strings"
	"testing"

	"harborline/internal/base/codec"
)

func TestFindReadsAValueInAMessage(t *testing.T) {
	data := []byte("forty bytes or so, to make several lines")
	word := codec.Armor("hltest1", data)
	for _, text := range []string{
		word,
		strings.ToUpper(word),
		"链接" + word + "谢谢",
		word + "12:45",
		word + "thanks",
		"It starts with hltest1: " + word + word,
		"Use " + word[:4] + "\n" + word[4:] + "ok",
		"Hi! Use " + word + ", before Friday.",
		`{"id":"1","link":"` + word + `","state":"open"}`,
		"**(" + word[:30] + "=\r\n" + word[30:50] + "-\n> " + word[50:] + ")**",
	} {
		if got, err := codec.Find("hltest1", text); err != nil || !bytes.Equal(got, data) || !codec.Mentions("hltest1", text) {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "no link", "Use " + word[:len(word)-1] + " now", "hltest1" + strings.Repeat(" a", 100_000)} {
		if _, err := codec.Find("hltest1", text); err == nil {
			t.Errorf("%.40q holds a value", text)
		}
	}
}

func FuzzFind(f *testing.F) {
	f.Add("Hi ", []byte("data"), "bye")
	f.Fuzz(func(t *testing.T, before string, data []byte, after string) {
		text := before + codec.Armor("hltest1", data) + after
		if got, err := codec.Find("hltest1", text); !codec.Mentions("hltest1", before) && (err != nil || !bytes.Equal(got, data)) {
			t.Fatalf("%q gives %q, %v", text, got, err)
		}
	})
}
