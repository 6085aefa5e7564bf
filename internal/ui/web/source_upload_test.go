package web

import (
	"bytes"
	"image"
	"image/jpeg"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestASourcesUploadIsCleanedOrHeld(t *testing.T) {
	t.Parallel()
	source := testnet.New(t, peer.InitOptions{Source: true})
	source.Config.Listen = ""
	must(source.Start().CreateSpace(t.Context(), client.SpaceRequest{Name: "tips", NoHosts: true}))(t)
	a := serve(t, source)

	var picture bytes.Buffer
	_ = jpeg.Encode(&picture, image.NewGray(image.Rect(0, 0, 1, 1)), nil)
	plain := picture.String()
	signed, recording := plain[:2]+"\xff\xfe\x00\x05Ada"+plain[2:], "ID3\x03\x00Ada"
	for _, c := range []struct{ name, consent, file, stored, told string }{
		{"cleaned.jpg", "", signed, plain, "Ada"},
		{"held.jpg", "&keep_metadata=true", signed, "", "Ada"},
		{"original.jpg", "&keep_metadata=true&confirmed=true", signed, signed, ""},
		{"held.mp3", "", recording, "", "unchecked"},
		{"confirmed.mp3", "&confirmed=true", recording, recording, ""},
	} {
		answer := httptest.NewRecorder()
		a.upload(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/?scope=tips&path="+c.name+c.consent, strings.NewReader(c.file)))
		stored, _ := source.ReadAll(t.Context(), testnet.Doc("tips:"+c.name), "")
		if string(stored) != c.stored || (answer.Code == http.StatusOK) != (c.stored != "") || !strings.Contains(answer.Body.String(), c.told) {
			t.Errorf("%s: stored %.12q, and answered %d %s", c.name, stored, answer.Code, answer.Body)
		}
	}
}
