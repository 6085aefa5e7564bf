package filetext

import (
	"bytes"
	"encoding/base64"

	"harborline/internal/base/lazyre"
)

var (
	notBase64     = lazyre.New(`[^A-Za-z0-9+/=]+`)
	base64Stretch = lazyre.New(`([^=]+)(=*)`)
)

// fromBase64 leaves out all that is not of its alphabet, as RFC 2045 asks, and begins anew after any padding.
// If a stretch has the wrong length, a character may have been lost or gained, and what follows that is misread. The doubt says so.
func fromBase64(body []byte) (content []byte, doubt error) {
	if content, err := base64.StdEncoding.AppendDecode(nil, body); err == nil {
		return content, nil
	}
	body, hasFooter := alphabetOf(body)
	if hasFooter {
		doubt = gapError(Damaged)
	}
	for len(body) > 0 {
		found := base64Stretch.FindSubmatchIndex(body)
		if found == nil {
			break
		}
		digits, padded := body[found[2]:found[3]], found[1]-found[2]
		content, _ = base64.RawStdEncoding.AppendDecode(content, digits) // Only a lone last digit fails, and that is no byte.
		if body = body[found[1]:]; padded%4 != 0 || len(digits)%4 == 1 {
			doubt = gapError(Damaged)
		}
	}
	return content, doubt
}

// alphabetOf returns the characters that count, up to a line of which a quarter are others. Some program has put that after the part.
func alphabetOf(body []byte) (kept []byte, hasFooter bool) {
	for line := range bytes.Lines(body) {
		line = bytes.Join(bytes.Fields(line), nil)
		counted := notBase64.ReplaceAll(line, nil)
		if strays := len(line) - len(counted); strays > 1 && 4*strays >= len(line) {
			return kept, true
		}
		kept = append(kept, counted...)
	}
	return kept, false
}
