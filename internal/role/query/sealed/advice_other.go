//go:build !linux

package sealed

import "os"

func readAhead(*os.File, int64, int64) {}

func readCached(*os.File, []byte, int64) bool { return false }
