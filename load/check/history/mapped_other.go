//go:build !unix

package history

import (
	"errors"
	"os"
)

func mapFile(*os.File, int) ([]byte, error) {
	return nil, errors.New("recording histories needs a Unix system: run the load tool on Linux or macOS")
}

func unmap([]byte) error { return nil }
