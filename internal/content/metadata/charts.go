package metadata

import (
	"slices"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"
)

// A chart keeps the names of its categories and series, whether or not an axis, a legend or a label shows them.

// chart knows which of them one chart shows.
type chart struct {
	// legend is set if it has one, and pruned if an entry of that or a single label has been deleted.
	legend, pruned bool
	// pie is set if the legend lists the categories, and not the series.
	pie bool
	// categories and series are set if labels or a table of the data name them.
	categories, series bool
	// titled is set if its title is the name of its only series.
	titled bool
	count  int
	// labelled has the axes that name every category: Office's by their IDs, and OpenDocument's by their styles.
	labelled map[string]bool
	// axes has those of each plot, in order. plots counts the plots that mayHide has seen.
	axes  [][]string
	plots int
}

func isPlot(e *element) bool {
	return e.is("plot-area") || e.parent.is("plotArea") && strings.HasSuffix(e.Name.Local, "Chart")
}

func chartOf(content []byte) *chart {
	c, axis := &chart{labelled: map[string]bool{}, axes: [][]string{nil}}, ""
	useAxis := func(name string) { c.axes[len(c.axes)-1] = append(c.axes[len(c.axes)-1], name) }
	scan(content, func(e *element) {
		switch {
		case isPlot(e):
			c.axes, c.pie = append(c.axes, nil), c.pie || e.is("pieChart", "pie3DChart", "doughnutChart", "ofPieChart")
		case e.is("ser"):
			c.count++
		case e.is("legend"):
			c.legend = true
		case e.is("dTable", "data-table"):
			c.categories, c.series = true, true
		case e.is("showCatName") && e.parent.is("dLbls") && e.switchesOn():
			c.categories = true
		case e.is("showSerName") && e.parent.is("dLbls") && e.switchesOn():
			c.series = true
		case e.is("title") && e.parent.is("chart"), e.is("tx") && e.parent.is("title") && e.parent.parent.is("chart"):
			c.titled = e.is("title")
		case e.is("delete") && e.parent.is("legendEntry", "dLbl") && e.switchesOn(), e.attr("hide-legend") == "true":
			c.pruned = true
		case e.is("axId") && isPlot(e.parent):
			useAxis(e.attr("val"))
		case e.is("axId"):
			axis = e.attr("val")
			c.labelled[axis] = e.parent.is("catAx", "dateAx")
		case e.parent.is("catAx", "dateAx") && (e.is("delete") && e.switchesOn() || e.is("tickLblPos") && e.attr("val") == "none" || e.is("tickLblSkip") && e.attr("val") != "1"):
			c.labelled[axis] = false
		case e.is("chart-properties"):
			c.labelled[e.parent.attr("name")] = e.attr("display-label") == "true" && e.attr("visible") != "false"
			c.categories = c.categories || e.attr("data-label-text") == "true"
		case e.is("axis") && e.attr("dimension") == "x" && !c.pie:
			useAxis(e.attr("style-name"))
		case e.is("chart"):
			c.pie = slices.Contains([]string{"chart:circle", "chart:ring"}, e.attr("class"))
		}
	})
	return c
}

// mayHide reports whether an element has a value of the chart that may not be on show. It must see each element in turn.
func (c *chart) mayHide(e *element) bool {
	switch {
	case isPlot(e):
		c.plots++
	case e.is("v", "pt") && e.within("chartSpace") != nil && e.within("title") == nil:
		holder := e.within("cat", "tx")
		return holder == nil || !holder.parent.is("ser") || !c.shows(holder.is("cat"))
	case e.is("p") && e.within("chart") != nil && e.within("table") != nil:
		return !c.shows(e.within("table-header-rows") == nil)
	}
	return false
}

// shows reports whether the present plot's categories are named, or else its series.
func (c *chart) shows(categories bool) bool {
	if !categories {
		return !c.pruned && (c.series || c.legend && !c.pie) || c.titled && c.count == 1
	}
	return !c.pruned && (c.categories || c.legend && c.pie) || slices.ContainsFunc(c.axes[c.plots], func(axis string) bool { return c.labelled[axis] })
}

// keepCharted keeps such a value unless it is a number, which the chart draws.
func (w *wording) keepCharted(member, value string) {
	if _, err := strconv.ParseFloat(value, 64); err != nil {
		w.kept = append(w.kept, keptValue{member, "a chart's data", givenSeries.ReplaceAllString(value, "")})
	}
}

// givenSeries matches what the office suites call data that nobody has named.
var givenSeries = lazyre.New(`^((Series|Category|Column|Row) ?(\d+|[A-Z])|Sales|#N/A)$`)
