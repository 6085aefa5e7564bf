//go:build wasip1

// Command parsers has every sandboxed job, as a WASI module for the phone app. A job runs, and exits, before main.
package main

import (
	_ "harborline/internal/content/blackout" // for its jobs
	_ "harborline/internal/ui/web"           // It imports all the other packages that declare one.
)

func main() { panic("there is no such job") }
