package foldersync_test

import (
	"encoding/base64"
	"encoding/hex"
	"maps"
	"regexp"
	"strings"
	"testing"

	"harborline/client"
)

const (
	reportStart = "The board met behind closed doors on a wet night. Nobody took any minutes of what was said there. The tender went to the dearest of the five firms. "
	cutReport   = reportStart + "The union has asked for an inquiry into all of it."
	wholeReport = reportStart + "We know this from Robin Example of the port office. The union has asked for an inquiry into all of it."
)

func wrapped(text, lineBreak string) string {
	return regexp.MustCompile(`((\S+ ){3}\S+) `).ReplaceAllString(text, "${1}"+lineBreak)
}

func mailOf(contentType, body string) string {
	encoded := regexp.MustCompile(`.{76}`).ReplaceAllString(base64.StdEncoding.EncodeToString([]byte(body)), "$0\r\n")
	return "MIME-Version: 1.0\r\nContent-Type: " + contentType + "\r\nContent-Transfer-Encoding: base64\r\n\r\n" + encoded
}

// exportsOf returns a text in each format that can be read, but for PDF, which package revival tests.
func exportsOf(name, text string) files {
	return files{
		name + ".md":     text,
		name + ".txt":    wrapped(text, "\n"),
		name + ".docx":   wordFile(text),
		name + ".rtf":    `{\rtf1\ansi{\fonttbl{\f0 Times New Roman;}}\f0 ` + wrapped(text, ` \fs24 `) + `}`,
		name + ".html":   "<html><body><p><span>" + wrapped(text, " </span><span>") + "</span></p></body></html>",
		name + ".eml":    mailOf("text/plain", text),
		name + " 16.txt": "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
	}
}

// holdsAfter has Bob replace a file, or with "" delete it. Ann then restarts, and saves some stale files and some innocent ones.
func holdsAfter(t *testing.T, old, next string, stale, innocent files) {
	t.Helper()
	n, ann, bob := pair(t, files{"evidence": old})
	want, held := files{}, holds{}
	if next == "" {
		n.admitWithoutHistory()
		bob.remove("evidence")
	} else {
		want["evidence"] = next
		bob.save(want)
	}
	settle(want, ann, bob)
	ann.restart()
	for name := range stale {
		held[name] = client.HoldUndoing
	}
	ann.save(stale)
	ann.save(innocent)
	ann.awaitHolds(held)
	maps.Copy(want, innocent)
	settle(want, bob)
}

func TestCutWordsAreHeldInAnyOtherFormat(t *testing.T) {
	t.Parallel()
	for name, old := range exportsOf("copy", wholeReport) {
		t.Run(name, func(t *testing.T) {
			innocent := exportsOf("fine", "Ships wait outside the harbour for the tide. The gulls are loud.")
			delete(innocent, "fine 16.txt") // These two are asked about by their sorts.
			delete(innocent, "fine.docx")
			holdsAfter(t, old, exportsOf("copy", cutReport)[name], exportsOf("copy", wholeReport+" More."), innocent)
		})
	}
}

func TestADocumentThatCannotBeReadIsHeldAfterAnyCut(t *testing.T) {
	holdsAfter(t, wholeReport, cutReport, files{"copy.doc": "\xd0\xcf\x11\xe0\x00" + wholeReport}, files{"ship.png": photo(1, 0)})
}

func TestAPictureIsHeldOnItsWayIntoATextAndOutOfIt(t *testing.T) {
	t.Parallel()
	face := photo(1, 40)
	address := "data:image/png;base64," + base64.StdEncoding.EncodeToString([]byte(face))
	texts := files{
		"a.svg":        `<svg><image href="` + address + `"/></svg>`,
		"a.md":         "Look: ![](" + address + ")",
		"a.ipynb":      `{"image/png": "` + base64.StdEncoding.EncodeToString([]byte(face)) + `"}`,
		"a.eml":        mailOf("application/octet-stream", face),
		"a.rtf":        `{\rtf1 Look {\pict\pngblip ` + hex.EncodeToString([]byte(face)) + `}}`,
		"metafile.rtf": `{\rtf1 Look {\pict\wmetafile8 01000900` + hex.EncodeToString([]byte(face)) + `}}`,
	}
	innocent := files{"logo.svg": `<svg><circle r="4"/></svg>`, "sums.txt": strings.Repeat("00d41d8cd98f00b204e9800998ecf8427e00d41d8cd98f\n", 9), "fine.eml": mailOf("text/plain", cutReport)}
	t.Run("into each", func(t *testing.T) { holdsAfter(t, photo(1, 0), "", texts, innocent) })
	for name, text := range texts {
		t.Run(name, func(t *testing.T) { holdsAfter(t, text, "Look.", files{"cover.png": photo(1, 0)}, innocent) })
	}
}
