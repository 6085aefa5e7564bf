package web

import (
	"archive/zip"
	"bytes"
	"image"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/image/tiff"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestTheGuardKnowsEveryFileThatTheAppMakesOfADocument(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	p := testnet.Device(t, "Rita", hosts...)
	must(p.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	must(p.CreateSpace(ctx, client.SpaceRequest{Name: "paper", Hosts: []string{hosts[0].Self.Card}}))(t)
	p.Share(testnet.Device(t, "Intern", hosts...), "paper", client.Read)
	a := serve(t, p)
	stored := func(name, content string, trail ...int) readRequest {
		doc := a.write(name, content)
		return readRequest{versionRequest: versionRequest{doc, must(p.Stat(ctx, doc))(t).Version}, Trail: trail}
	}
	fetch := func(issued ticket) string { return a.request(http.MethodGet, "/download/"+issued.Ticket, nil).body }
	var scan bytes.Buffer
	must(0, tiff.Encode(&scan, image.NewGray(image.Rect(0, 0, 40, 40)), nil))(t)
	a.write("tips/one", "The first of the tips.")
	const draft, mail = "What Rita had not saved.", "From: ines@example.org\r\nTo: rita@example.org\r\nSubject: Bids\r\nMIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n" +
		"--b\r\nContent-Type: text/csv\r\nContent-Disposition: attachment; filename=bids.csv\r\n\r\nbidder,sum\r\nInes,4000\r\n--b--\r\n"
	a.request(http.MethodPost, "/api/typing/download", map[string]string{"scope": "desk", "resource": a.write("story.md", "A story.").Resource, "text": draft})
	for name, file := range map[string]string{
		"a part of an archive": fetch(must(a.offerPart(ctx, stored("leak.zip", zipped(t, "memo.txt", "The clerk is called Ines."), 0)))(t)),
		"an attachment":        fetch(must(a.offerPart(ctx, stored("tip.eml", mail, 0)))(t)),
		"a folder":             fetch(must(a.offerTree(ctx, testnet.Doc("desk:tips")))(t).ticket),
		"a page":               string(must(a.drawPages(ctx, drawRequest{readRequest: stored("scan.tiff", scan.String())}))(t).Pages[0].JPEG),
		"a draft":              draft,
	} {
		if _, err := p.Put(ctx, testnet.Doc("paper:"+name), strings.NewReader(file), local()); client.CodeOf(err) != client.CodeHeld {
			t.Errorf("uploading %s, %.30q, gave %v", name, file, err)
		}
		if name == "a folder" {
			must(must(zip.NewReader(strings.NewReader(file), int64(len(file))))(t).Open("tips/one"))(t)
		}
	}
}
