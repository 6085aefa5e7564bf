package filetext

import (
	"bufio"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
)

func TestAMailboxIsCutAtEverySeparator(t *testing.T) {
	separators := []string{"From - Mon Mar  4 10:00:00 2019", "From ", "From -", "From MAILER-DAEMON", "From  Mon Mar  4 10:00 2019", "From ann@example.org 4 March"}
	body := "\nMessage-ID: <1@example.org>\n\n" + strings.Repeat("Tides\n", 670) + "From 9:00 to 10:30\n\nFrom 8:15 on 3 March 2024\n\nFrom the minutes\nNote: none\n\n"
	for _, lineEnd := range []string{"\n", "\r\n"} {
		for _, first := range separators {
			var want, got []string
			for _, line := range append([]string{first}, separators...) {
				want = append(want, strings.ReplaceAll(line+body, "\n", lineEnd))
			}
			file := strings.Join(want, "")
			stream := bufio.NewReader(strings.NewReader(file))
			if !IsMailbox(stream) {
				t.Errorf("%q starts no mailbox", first)
			}
			for m, err := range Messages(stream) {
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, string(m.Content))
			}
			if !slices.Equal(got, want) {
				t.Errorf("after %q: %d messages, which are not the %d that were written", first, len(got), len(want))
			}
			if n := strings.Count(extract([]byte(file)).Words, "From 9:00"); n != len(want) {
				t.Errorf("after %q: the line of %d bodies is read", first, n)
			}
		}
	}
}

func TestAnAttachmentIsUnpackedAsItWasSent(t *testing.T) {
	for charset, c := range map[string]struct{ sent, reads string }{
		"windows-1251": {"\xcc\xe8\xf0\r\n", "Мир"}, "utf-16": {"\xff\xfeH\x00i\x00", "Hi"}, "ANSI_X3.4-1968": {"\xcc 500", "500"},
	} {
		part := "Content-Type: text/plain; name=a.txt; charset=" + charset + "\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte(c.sent))
		for file, trail := range map[string][]int{
			part: {0}, "Content-Type: message/rfc822\n\n" + part: {0, 0},
			"Content-Type: multipart/mixed; boundary=b\n\n--b\n\nSee this.\n--b\n" + part + "\n--b--\n": {1},
		} {
			at := Place{File: []byte(file), Trail: trail}
			if got, err := Unpack(t.Context(), at); err != nil || string(got) != c.sent {
				t.Errorf("%s at %v is saved as %q, %v", charset, trail, got, err)
			}
			if view, err := Show(t.Context(), at); err != nil || len(view.Spans) != 1 || !strings.Contains(view.Spans[0].Text, c.reads) {
				t.Errorf("%s at %v is shown as %+v, %v", charset, trail, view, err)
			}
			if words := extract(at.File).Words; !strings.Contains(words, c.reads) {
				t.Errorf("%s at %v reads %q", charset, trail, words)
			}
		}
	}
}
