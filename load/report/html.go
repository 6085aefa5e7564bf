package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed report.html
var pageText string

// The plot's frame, in the units of its view box, and its range in powers of ten of a millisecond.
const (
	plotLeft, plotRight   = 60.0, 990.0
	plotTop, plotBottom   = 60.0, 360.0
	lowPower, highPower   = -1.0, 5.0
	labelRows, labelPitch = 4, 13.0
)

type mark struct {
	X, Y, Width float64
	Text, Class string
}

type plot struct {
	Left, Right, Top, Bottom, Height float64
	Windows, Levels, Times, Lines    []mark
}

func (r *Report) plot() plot {
	end := float64(r.Workload.Duration)
	x := func(seconds float64) float64 { return plotLeft + (plotRight-plotLeft)*min(seconds/end, 1) }
	y := func(ms float64) float64 {
		return plotBottom - (plotBottom-plotTop)*(min(max(math.Log10(ms), lowPower), highPower)-lowPower)/(highPower-lowPower)
	}
	p := plot{Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotBottom, Height: plotBottom - plotTop}
	for i, w := range r.windows {
		from := x(w.From.Seconds())
		p.Windows = append(p.Windows, mark{X: from, Width: max(x(w.To.Seconds())-from, 1), Y: labelPitch * float64(1+i%labelRows), Text: w.name})
	}
	for i, text := range []string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "never"} {
		p.Levels = append(p.Levels, mark{Y: y(math.Pow(10, lowPower+float64(i))), Text: text})
	}
	step := math.Pow(10, math.Floor(math.Log10(end/2)))
	for i := 0.0; i*step <= end; i++ {
		p.Times = append(p.Times, mark{X: x(i * step), Text: fmt.Sprintf("%.4g", i*step)})
	}
	line := func(class string, of func(Moment) (Number, int)) {
		var points strings.Builder
		for _, m := range r.Timeline {
			if ms, count := of(m); count > 0 {
				fmt.Fprintf(&points, "%.1f,%.1f ", x(float64(m.At)), y(float64(ms)))
			}
		}
		p.Lines = append(p.Lines, mark{Class: class, Text: points.String()})
	}
	line("saved median", func(m Moment) (Number, int) { return m.Saved.P50, m.Saved.Count })
	line("saved", func(m Moment) (Number, int) { return m.Saved.P99, m.Saved.Count })
	line("delivered median", func(m Moment) (Number, int) { return m.Delivered.P50, m.Delivered.Count })
	line("delivered", func(m Moment) (Number, int) { return m.Delivered.P99, m.Delivered.Count })
	return p
}

// WriteHTML writes the report as one page that needs no script and no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	bad := func(cell string) bool { return cell == failed || cell == notChecked || strings.HasSuffix(cell, missed) }
	page, err := template.New("report").Funcs(template.FuncMap{"bad": bad}).Parse(pageText)
	if err != nil {
		return err
	}
	return page.Execute(w, struct {
		*Report
		Plot   plot
		Tables []table
	}{r, r.plot(), r.tables()})
}
