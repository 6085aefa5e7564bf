// Package browser tests the web app in headless Chromium, against real peers:
//
//	go test -tags browser ./internal/ui/web/browser
//
// It finds chromium on PATH, or at $HARBORLINE_BROWSER. With -shots DIR it
// saves a screenshot of each page that it passes.
package browser
