package likeness

import (
	"image"
	"math"
)

// MayComeFrom reports whether a picture looks like another, or like a crop of half its width and height or more.
// It may have been scaled, turned by right angles, mirrored, brightened or saved in another format.
func (t *Thumbnail) MayComeFrom(old *Thumbnail) bool { return t.likeness(old) >= minLikeness }

func (t *Thumbnail) likeness(old *Thumbnail) (best float64) {
	mine, theirs := t.sums().grid(image.Rect(0, 0, side, side)), old.sums()
	aspect, oldAspect := float64(t.Width)/float64(t.Height), float64(old.Width)/float64(old.Height)
	for range 2 {
		upsideDown := mine.turned().turned()
		poses := []edges{mine.edges(), mine.mirrored().edges(), upsideDown.edges(), upsideDown.mirrored().edges()}
		for _, crop := range crops(aspect / oldAspect) {
			there := theirs.grid(crop).edges()
			for i := range poses {
				best = max(best, poses[i].dot(&there))
			}
		}
		mine, aspect = mine.turned(), 1/aspect
	}
	return best
}

// crops returns a whole thumbnail, and its large parts that have some ratio of width to height.
func crops(aspect float64) []image.Rectangle {
	all := []image.Rectangle{image.Rect(0, 0, side, side)}
	for long := float64(side); ; long -= 2 {
		width, height := int(math.Round(long*min(aspect, 1))), int(math.Round(long/max(aspect, 1)))
		if min(width, height) < side/2 {
			return all
		}
		for y := 0; y+height <= side; y += 2 {
			for x := 0; x+width <= side; x += 2 {
				all = append(all, image.Rect(x, y, x+width, y+height))
			}
		}
	}
}

// sums has the sum of all the pixels above and to the left of each point.
type sums [side + 1][side + 1]int32

func (t *Thumbnail) sums() *sums {
	s := new(sums)
	for i, grey := range t.Grey {
		y, x := i/side, i%side
		s[y+1][x+1] = int32(grey) + s[y][x+1] + s[y+1][x] - s[y][x]
	}
	return s
}

// grid has the mean brightness of each cell.
type grid [cells][cells]float64

func (s *sums) grid(r image.Rectangle) (g grid) {
	for y := range cells {
		top, bottom := r.Min.Y+y*r.Dy()/cells, r.Min.Y+(y+1)*r.Dy()/cells
		for x := range cells {
			left, right := r.Min.X+x*r.Dx()/cells, r.Min.X+(x+1)*r.Dx()/cells
			g[y][x] = float64(s[bottom][right]-s[top][right]-s[bottom][left]+s[top][left]) / float64((bottom-top)*(right-left))
		}
	}
	return g
}

func (g grid) turned() (to grid) {
	for y := range cells {
		for x := range cells {
			to[x][cells-1-y] = g[y][x]
		}
	}
	return to
}

func (g grid) mirrored() (to grid) {
	for y := range cells {
		to[cells-1-y] = g[y]
	}
	return to
}

// edges has how each cell differs from the next across and the next down. As a vector it has the length 1, or 0 for a blank picture.
type edges [2 * cells * (cells - 1)]float64

// edges damps the large differences, so that a black box or a caption does not outweigh all the rest.
func (g grid) edges() (e edges) {
	damp := func(step float64) float64 { return step / (math.Abs(step) + 4) }
	for i := range len(e) / 2 {
		line, at := i/(cells-1), i%(cells-1)
		e[2*i], e[2*i+1] = damp(g[line][at+1]-g[line][at]), damp(g[at+1][line]-g[at][line])
	}
	if length := math.Sqrt(e.dot(&e)); length > 0 {
		for i := range e {
			e[i] /= length
		}
	}
	return e
}

func (e *edges) dot(other *edges) (sum float64) {
	for i := range e {
		sum += e[i] * other[i]
	}
	return sum
}
