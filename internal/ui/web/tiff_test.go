package web

import (
	"bytes"
	"image"
	"testing"

	"golang.org/x/image/tiff"

	"harborline/client"
	"harborline/internal/content/filetext"
	"harborline/tools/testnet"
)

func TestATIFFFileOpensAsPages(t *testing.T) {
	t.Parallel()
	p := testnet.Device(t, "Rita")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	a := serve(t, p)
	var scan bytes.Buffer
	must(0, tiff.Encode(&scan, image.NewGray(image.Rect(0, 0, 40, 40)), nil))(t)
	var req viewRequest
	req.Doc = a.write("fax", scan.String())
	if got := must(a.view(t.Context(), req))(t); got.Layout != filetext.AsPages || got.Gap != "" {
		t.Errorf("it is shown as %+v", got)
	}
}
