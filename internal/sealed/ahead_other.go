//go:build !linux

package sealed

import "os"

func readAhead(*os.File, int64, int64) {}
