//go:build !linux

package home

import "os"

func allocate(*os.File, int64, int64) bool { return false }
