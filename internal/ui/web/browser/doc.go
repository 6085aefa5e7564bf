// Package browser tests the web app in headless Chromium, against real peers:
//
//	go test -tags browser ./internal/ui/web/browser
//
// It finds chromium on PATH, or at $HARBORLINE_BROWSER. With -shots DIR it
// saves a screenshot of each page that it passes. The page that a failed test
// ends on is saved there too, or else in the folder $HARBORLINE_FAILURES.
package browser
