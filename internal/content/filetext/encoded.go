package filetext

import (
	"bytes"
	"cmp"
	"io"
	"strings"

	"harborline/internal/base/lazyre"
)

// A line of minBase64Line characters, or a run of minBase64Run, is taken for a file. Shorter ones are keys and parts of addresses.
const minBase64Line, minBase64Run = 60, 400

var (
	// encodingSigns declare that some of a text is in an encoding. Each is a pattern in small letters, with a fixed start so that it is quick.
	encodingSigns = []*lazyre.Regexp{
		lazyre.New(`encoding["']?\s*[:=]\s*["']?(base64|b[;:]|quoted-printable|utf-7)`), lazyre.New(`charset=["']?utf-7`), lazyre.New(`;base64[,:]`),
		lazyre.New(`begin(-base64)? [0-7]{3,4} .*\n[!-z][ -z]*\r?\n`), lazyre.New(`=ybegin `), lazyre.New(`converted with binhex`),
		lazyre.New(`\x1b\$`), lazyre.New(`^\+/v[89+/]`), encodedWord,
	}
	// armour matches a key or a signature, which has no words.
	armour = lazyre.New(`(?s)-----BEGIN [A-Z0-9 ]*(SIGNATURE|KEY|KEY BLOCK|CERTIFICATE)-----.*?-----END`)
	// cardStart matches a contact or a calendar. cardFold breaks one of its long lines, and cardQuoted is a value in quoted-printable.
	cardStart   = lazyre.New(`(?i)^\s*BEGIN:V(CARD|CALENDAR|MSG|NOTE)`)
	cardFold    = lazyre.New(`\r?\n[ \t]`)
	cardQuoted  = lazyre.New(`(?im)^([^:\n]*QUOTED-PRINTABLE[^:\n]*):((?:.*=\r?\n)*.*)`)
	cardCharset = lazyre.New(`(?i)CHARSET=([\w-]+)|$`)
	cardEscapes = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\N`, "\n")
)

// encodedIn returns a gap if a text has something that is written out in an encoding, and so not read.
func encodedIn(text []byte) error {
	if bytes.Contains(text, []byte("-----BEGIN ")) {
		if text = armour.ReplaceAll(text, nil); bytes.Contains(text, []byte("-----BEGIN PGP MESSAGE")) {
			return gapError(Password)
		}
	}
	small := bytes.ToLower(text)
	for _, sign := range encodingSigns {
		if start, _ := sign.LiteralPrefix(); bytes.Contains(small, []byte(start)) && sign.Match(small) {
			return gapError(Encoding)
		}
	}
	for start, end := range encodedLines(text) {
		isLine := (start == 0 || text[start-1] <= ' ') && (end == len(text) || text[end] < ' ' || text[end] == '=')
		if run := text[start:end]; len(run) >= minBase64Run && len(bytes.Trim(run, string(run[:1]))) > 0 || isLine && len(run) >= minBase64Line && hasBothCases(run) {
			return gapError(Encoding)
		}
	}
	return nil
}

func hasBothCases(run []byte) bool {
	return !bytes.Equal(run, bytes.ToLower(run)) && !bytes.Equal(run, bytes.ToUpper(run))
}

// searchEncoded reads what a contact or a calendar encodes, and counts what any other text does.
func (e *extraction) searchEncoded(text string) {
	if !e.toSearch {
		return
	}
	if cardStart.MatchString(text[:min(len(text), headSize)]) {
		text = cardQuoted.ReplaceAllStringFunc(text, func(line string) string {
			found := cardQuoted.FindStringSubmatch(line)
			value, err := io.ReadAll(fromQuotedPrintable([]byte(found[2])))
			value, doubt := fromCharset(cmp.Or(cardCharset.FindStringSubmatch(found[1])[1], "utf-8"), value)
			e.doubt("", cmp.Or(err, doubt))
			return string(value)
		})
		text = cardEscapes.Replace(cardFold.ReplaceAllString(text, ""))
		e.aside(text)
	}
	e.doubt("", encodedIn([]byte(text)))
}

// asideText is for what a message has outside its parts.
func (e *extraction) asideText(text []byte) {
	e.aside(string(text))
	e.searchEncoded(string(text))
}
