//go:build reference

package search_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"image"
	"image/draw"
	"image/jpeg"
	"maps"
	"os"
	"testing"
	"time"

	"golang.org/x/image/font"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/font/opentype"
	"golang.org/x/image/math/fixed"

	"harborline/client"
	"harborline/internal/app/local/lifetime"
	"harborline/tools/testnet"
)

func scanOf(t *testing.T, words string) string {
	page := image.NewGray(image.Rect(0, 0, 1200, 400))
	draw.Draw(page, page.Rect, image.White, image.Point{}, draw.Src)
	face := must(opentype.NewFace(must(opentype.Parse(goregular.TTF))(t), &opentype.FaceOptions{Size: 12, DPI: 200}))(t)
	(&font.Drawer{Dst: page, Src: image.Black, Face: face, Dot: fixed.P(100, 200)}).DrawString("The port paid for the " + words + " twice")
	var file bytes.Buffer
	must(0, jpeg.Encode(&file, page, nil))(t)
	return file.String()
}

func TestScansAgainstTesseract(t *testing.T) {
	p, page := alone(t), scanOf(t, "crane")
	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	must(must(archive.Create("scan.jpg"))(t).Write([]byte(scanOf(t, "barge"))))(t)
	must(0, archive.Close())(t)
	for name, file := range map[string]string{
		"a.jpg": scanOf(t, "dredger"), "b.zip": zipped.String(), "broken.jpg": "\xff\xd8\xff\xe0",
		"c.pdf": fmt.Sprintf(`%%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 600 200]/Contents 4 0 R/Resources<</XObject<</I 5 0 R>>>>>> endobj
4 0 obj <</Length 24>> stream
600 0 0 200 0 0 cm /I Do
endstream endobj
5 0 obj <</Subtype/Image/Width 1200/Height 400/ColorSpace/DeviceGray/BitsPerComponent 8/Filter/DCTDecode/Length %d>> stream
%s
endstream endobj
trailer <</Root 1 0 R>>`, len(page), page),
		"inbox": message(2020, "Tides", "High.") + message(2020, "Scan\nContent-Type: image/jpeg\nContent-Transfer-Encoding: base64", base64.StdEncoding.EncodeToString([]byte(scanOf(t, "anchor")))),
	} {
		p.Write("desk:"+name, file, client.Local)
	}
	for ask(t, p, client.SearchRequest{Query: "port"}).Unscanned > 0 {
		time.Sleep(lifetime.ArrivalPoll)
	}
	for range 2 {
		for word, name := range map[string]string{"dredger": "a.jpg", "barge": "b.zip", "crane": "c.pdf", "anchor": "inbox", "tides": "inbox"} {
			found := ask(t, p, client.SearchRequest{Query: word})
			if found.Total != 1 || found.Hits[0].Path != name || found.Unscanned != 0 || !maps.Equal(found.Skipped, map[client.SkipReason]int{client.SkippedScanned: 4, client.SkippedNoText: 1}) {
				t.Fatalf("%s found %+v", word, found)
			}
		}
		p.Stop()
		p.Start()
	}
	awaitStored(t, p, "dredger", true)
	must(p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("desk:a.jpg")}))(t)
	awaitStored(t, p, "dredger", false)
}

// The note keeps the file with the scan's first row on the disk.
func TestAScanIsReadOnceAgainstTesseract(t *testing.T) {
	p := alone(t)
	p.Write("desk:a.jpg", scanOf(t, "dredger"), client.Local)
	p.Write("desk:note.md", "High tide.", client.Local)
	for ask(t, p, client.SearchRequest{Query: "port"}).Unscanned > 0 {
		time.Sleep(lifetime.ArrivalPoll)
	}
	p.Stop()
	if found := ask(t, p.Start(), client.SearchRequest{Query: "dredger"}); found.Total != 1 || found.Unscanned != 0 {
		t.Errorf("it found %+v", found)
	}
}

func TestAFailureThatPassesAgainstTesseract(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p, path, dredger := alone(t), os.Getenv("PATH"), client.SearchRequest{Query: "dredger"}
		ask(t, p, dredger)
		t.Setenv("PATH", t.TempDir())
		p.Write("desk:a.jpg", scanOf(t, "dredger"), client.Local)
		p.Write("desk:inbox", message(2020, "Odd\nContent-Transfer-Encoding: odd", "High.")+
			message(2020, "Scan\nContent-Type: image/jpeg\nContent-Transfer-Encoding: base64", base64.StdEncoding.EncodeToString([]byte(scanOf(t, "dredger")))), client.Local)
		for ask(t, p, dredger).Unscanned > 0 {
			time.Sleep(lifetime.ArrivalPoll)
		}
		if found := ask(t, p, dredger); found.Total != 0 || found.Skipped[client.SkippedTooHard] != 2 {
			t.Errorf("without Tesseract it found %+v", found)
		}
		if t.Setenv("PATH", path); restarts {
			p.Stop()
			p.Start()
		}
		for deadline := time.Now().Add(2 * time.Minute); ask(t, p, dredger).Total != 2; time.Sleep(lifetime.ArrivalPoll) {
			if time.Now().After(deadline) {
				t.Fatalf("the scans are not read again (after a restart: %v)", restarts)
			}
		}
	}
}
