package metadata

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
	"golang.org/x/image/colornames"
)

// colour is red, green and blue, each up to 255.
type colour [3]int

var black, white = colour{}, colour{255, 255, 255}

func (c colour) shade() int    { return (3*c[0] + 6*c[1] + c[2]) / 10 }
func (c colour) isLight() bool { return c.shade() > 235 }
func (c colour) isDark() bool  { return c.shade() < 40 }

// isLike reports whether text in one could be missed on the other.
func (c colour) isLike(other colour) bool {
	apart := func(a, b int) int { return max(a-b, b-a) }
	return max(c.shade(), other.shade()) < 64 ||
		apart(c.shade(), other.shade()) < 24 && max(apart(c[0], other[0]), apart(c[1], other[1]), apart(c[2], other[2])) < 48
}

func anyAlike(inks, grounds []colour) bool {
	return slices.ContainsFunc(inks, func(ink colour) bool { return slices.ContainsFunc(grounds, ink.isLike) })
}

// palette has the colours that a file names: those of its theme, and Excel's numbered ones.
type palette map[string]string

var (
	// themeOrder is how Excel numbers a theme's colours, and themeNames has their other names.
	themeOrder = strings.Fields("lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink")
	themeNames = byName(map[string]string{
		"lt1": "background1 light1 bg1 window", "dk1": "text1 dark1 tx1 windowText", "lt2": "background2 light2 bg2", "dk2": "text2 dark2 tx2",
	})
)

func paletteOf(members []member) palette {
	p := palette{"lt1": "FFFFFF", "dk1": "000000"}
	for i, rgb := range excelize.IndexedColorMapping {
		p[strconv.Itoa(i)] = rgb
	}
	for _, m := range members {
		if m.Name != "xl/styles.xml" && !strings.HasSuffix(m.Name, "/theme/theme1.xml") {
			continue
		}
		numbered := 0
		scan(m.content, func(e *element) {
			if e.is("rgbColor") {
				p[strconv.Itoa(numbered)] = e.attr("rgb")
				numbered++
			} else if e.parent.parent.is("clrScheme") {
				p[e.parent.Name.Local] = cmp.Or(e.attr("lastClr"), p[themeNames[e.attr("val")]], e.attr("val"))
			}
		})
	}
	return p
}

// colours returns those of the values that are colours, by name or in figures.
func (p palette) colours(values ...string) (all []colour) {
	for _, value := range values {
		if value == "" {
			continue
		}
		value = cmp.Or(p[cmp.Or(themeNames[value], value)], value)
		figures, _, _ := strings.Cut(strings.TrimPrefix(value, "#"), " ")
		if len(figures) == 3 {
			figures = string([]byte{figures[0], figures[0], figures[1], figures[1], figures[2], figures[2]})
		}
		var c colour
		if named, is := colornames.Map[strings.ToLower(value)]; is {
			all = append(all, colour{int(named.R), int(named.G), int(named.B)})
		} else if rgb, err := hex.DecodeString(figures); err == nil && len(rgb) >= 3 {
			rgb = rgb[len(rgb)-3:]
			all = append(all, colour{int(rgb[0]), int(rgb[1]), int(rgb[2])})
		} else if _, err := fmt.Sscanf(value, "rgb(%d,%d,%d)", &c[0], &c[1], &c[2]); err == nil {
			all = append(all, c)
		}
	}
	return all
}

// ofCell returns the colour that an element of Excel's names, made lighter or darker by its tint.
func (p palette) ofCell(e *element) []colour {
	name := cmp.Or(e.attr("rgb"), e.attr("indexed"))
	if i, err := strconv.Atoi(e.attr("theme")); err == nil && i >= 0 && i < len(themeOrder) {
		name = themeOrder[i]
	}
	all := p.colours(name)
	tint, _ := strconv.ParseFloat(e.attr("tint"), 64) // Most have none.
	for i, c := range all {
		for j, level := range c {
			all[i][j] += int(max(tint, 0)*float64(255-level) + min(tint, 0)*float64(level))
		}
	}
	return all
}
