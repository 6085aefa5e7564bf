package picture

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"os"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// Each sample is white, with a dark block in its top left quarter. tiffcp encoded them.
func TestEveryKindOfTIFFIsShownAsItWasMeant(t *testing.T) {
	for _, name := range strings.Fields("group3 group3-fill group3-2d group3-black group4 group4-black coarse turned planar planar-tiles") {
		t.Run(name, func(t *testing.T) {
			if strings.HasPrefix(name, "group3") {
				slow.Test(t)
			}
			file, err := os.ReadFile("testdata/" + name + ".tif")
			if err != nil {
				t.Fatal(err)
			}
			page, size := decodePage(file, 0), image.Pt(64, 32)
			if name == "coarse" {
				size.Y *= 2
			}
			if page == nil || page.Bounds().Size() != size {
				t.Fatalf("it is not drawn at %v", size)
			}
			for y := range size.Y {
				for x := range size.X {
					isDark := color.GrayModel.Convert(page.At(x, y)).(color.Gray).Y < 128
					if isDark != (x < size.X/2 && y < size.Y/2) {
						t.Fatalf("the pixel at %d, %d is %v", x, y, page.At(x, y))
					}
				}
			}
			if red, green, _, _ := page.At(0, 0).RGBA(); strings.HasPrefix(name, "planar") && (red != 0x6060 || green != 0) {
				t.Errorf("the block is %v", page.At(0, 0))
			}
		})
	}
}

func TestAFaxIsDrawnInTheSandbox(t *testing.T) {
	slow.Test(t)
	file, err := os.ReadFile("testdata/group3-2d.tif")
	if err != nil {
		t.Fatal(err)
	}
	pages, err := Draw(t.Context(), bytes.NewReader(file), 0)
	if err != nil || len(pages.JPEGs) != 1 {
		t.Fatalf("%+v, %v", pages, err)
	}
	if _, err := jpeg.Decode(bytes.NewReader(pages.JPEGs[0])); err != nil {
		t.Error(err)
	}
}

func TestADamagedDirectoryGivesNoPageOrSome(t *testing.T) {
	for _, name := range []string{"planar", "coarse"} {
		file, err := os.ReadFile("testdata/" + name + ".tif")
		if err != nil {
			t.Fatal(err)
		}
		for size := 8; size < len(file); size++ {
			if page := decodePage(file[:size:size], 0); page != nil && page.Bounds().Dx() != 64 {
				t.Errorf("the first %d bytes of %s give %v", size, name, page.Bounds())
			}
		}
	}
}
