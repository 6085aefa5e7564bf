package likeness

import (
	"bytes"
	"flag"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/image/draw"
)

var photos = flag.String("photos", "", "a pattern for files of unrelated pictures, to try in place of made-up ones")

func scaled(from image.Image, part image.Rectangle, width, height int) *image.Gray {
	to := image.NewGray(image.Rect(0, 0, width, height))
	draw.BiLinear.Scale(to, to.Rect, from, part, draw.Src, nil)
	return to
}

func scenes(t *testing.T) (all []*image.Gray) {
	names, _ := filepath.Glob(*photos)
	for _, name := range names {
		file, _ := os.ReadFile(name)
		whole, _, err := image.Decode(bytes.NewReader(file))
		if err != nil {
			t.Log(name, err)
			continue
		}
		all = append(all, scaled(whole, whole.Bounds(), 400, 400*whole.Bounds().Dy()/whole.Bounds().Dx()))
	}
	for seed := len(all); seed < 3; seed++ {
		spots := image.NewGray(image.Rect(0, 0, 20, 15))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(spots.Pix)
		all = append(all, scaled(spots, spots.Rect, 400, 300))
	}
	return all
}

func editsOf(p *image.Gray) map[string]image.Image {
	w, h := p.Rect.Dx(), p.Rect.Dy()
	turned, brighter, captioned := image.NewGray(image.Rect(0, 0, h, w)), image.NewGray(p.Rect), scaled(p, p.Rect, w, h)
	for i, grey := range p.Pix {
		turned.SetGray(h-1-i/w, i%w, color.Gray{Y: grey})
		brighter.Pix[i] = byte(min(255, 20+int(grey)*6/5))
	}
	draw.Draw(captioned, image.Rect(0, h*7/8, w, h), image.Black, image.Point{}, draw.Src)
	return map[string]image.Image{
		"turned": turned, "brighter": brighter, "captioned": captioned, "smaller": scaled(p, p.Rect, w/3, h/3),
		"cropped": p.SubImage(image.Rect(w/7, h/9, w*4/5, h*9/10)),
	}
}

func TestAnEditedPictureIsLikeItsOriginalAndNoOther(t *testing.T) {
	all := scenes(t)
	var originals []*Thumbnail
	for _, scene := range all {
		originals = append(originals, thumbnailOf(scene))
	}
	least, most := 1.0, 0.0
	for i, scene := range all {
		for name, edited := range editsOf(scene) {
			var file bytes.Buffer
			if err := jpeg.Encode(&file, edited, nil); err != nil {
				t.Fatal(err)
			}
			mine, err := Shrink(t.Context(), file.Bytes())
			if err != nil {
				t.Fatal(err)
			}
			for j, original := range originals {
				if likeness := mine.likeness(original); mine.MayComeFrom(original) != (i == j) {
					t.Errorf("picture %d, %s, has a likeness of %.2f to picture %d", i, name, likeness, j)
				} else if i == j {
					least = min(least, likeness)
				} else {
					most = max(most, likeness)
				}
			}
		}
	}
	t.Logf("%d pictures: at least %.2f to the original, at most %.2f to another", len(all), least, most)
}

func TestADamagedPictureHasNoThumbnail(t *testing.T) {
	if _, err := Shrink(t.Context(), []byte("\x89PNG\r\n\x1a\n\x00")); err == nil {
		t.Error("it has one")
	}
}
