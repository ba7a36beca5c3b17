package dataset

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/record"
)

type format string

const (
	formatParquet format = "parquet"
	formatJSON    format = "json"
	formatCSV     format = "csv"
	formatTSV     format = "tsv"
	formatNPY     format = "npy"
	formatNPZ     format = "npz"
)

var formats = map[string]format{
	"parquet": formatParquet, "pq": formatParquet, "json": formatJSON, "jsonl": formatJSON, "ndjson": formatJSON,
	"csv": formatCSV, "tsv": formatTSV, "npy": formatNPY, "npz": formatNPZ,
}

const formatNames = "parquet, json, jsonl, csv, tsv, npy or npz"

type file struct {
	path   string
	size   int64
	format format
	// argument is the position of the path that was given for the file, or for its folder.
	argument int
	// partition has a column for each folder named COLUMN=VALUE, between the file and the folder that was given.
	partition record.Record
}

func (f file) gzipped() bool { return strings.EqualFold(filepath.Ext(f.path), ".gz") }

func formatOf(path string) format {
	extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz"))
	return formats[strings.TrimPrefix(extension, ".")]
}

func findFiles(paths []string, formatName string) (files []file, err error) {
	chosen := formats[strings.ToLower(formatName)]
	if formatName != "" && chosen == "" {
		return nil, fmt.Errorf("the format %q is not %s", formatName, formatNames)
	}
	for argument, path := range paths {
		info, err := os.Stat(path)
		switch {
		case err != nil:
			return nil, err
		case info.Mode().IsRegular() && info.Size() == 0:
			return nil, fmt.Errorf("%s has no bytes, as when the program that wrote it has failed", path)
		case info.Mode().IsRegular():
			files = append(files, file{path: path, size: info.Size(), format: cmp.Or(chosen, formatOf(path), formatParquet), argument: argument})
			continue
		case !info.IsDir():
			return nil, fmt.Errorf("%s is a pipe or a device, and an import must read its input more than once; save it to a file", path)
		}
		parts, err := findParts(path, chosen, record.Record{})
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(parts, func(f file) bool { return f.size > 0 }) { // Spark leaves empty parts beside the others.
			return nil, fmt.Errorf("the folder %s has no data files, or only empty ones", path)
		}
		sortParts(parts, filepath.Clean(path)+string(filepath.Separator), func(f file) string { return f.path })
		for _, part := range parts {
			part.argument = argument
			files = append(files, part)
		}
	}
	return files, nil
}

// tableLogs are folders that say which of a table's files are current. The others hold rows that must not be read.
var tableLogs = map[string]string{
	"_delta_log":      "a Delta Lake table, whose files include deleted rows",
	".hoodie":         "a Hudi table, whose files include deleted rows",
	"_spark_metadata": "the output of a Spark stream, whose files include batches that were never committed",
}

func refuseTableLog(folder, name string) error {
	if kind := tableLogs[name]; kind != "" {
		return fmt.Errorf("%s is %s; write its current rows as plain Parquet", folder, kind)
	}
	return nil
}

// passedOver reports whether a name in a folder is one that Spark and Arrow ignore, such as _SUCCESS.
func passedOver(name string) bool {
	return name == "" || name[0] == '.' || name[0] == '_' && !strings.Contains(name, "=") && formatOf(name) != formatNPY
}

// findParts lists the files in and below a folder.
func findParts(folder string, chosen format, partition record.Record) (parts []file, err error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(folder, entry.Name())
		if err := refuseTableLog(folder, name); err != nil {
			return nil, err
		}
		if passedOver(name) {
			continue
		}
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		found := []file{{path: path, size: info.Size(), format: cmp.Or(chosen, formatOf(name)), partition: partition}}
		if info.IsDir() {
			found, err = findParts(path, chosen, withPartition(partition, name))
		} else if found[0].format == "" || !info.Mode().IsRegular() {
			err = fmt.Errorf("%s is not named as %s; move it out of the folder, name the files to import, or give --format", path, formatNames)
		}
		if err != nil {
			return nil, err
		}
		parts = append(parts, found...)
	}
	return parts, nil
}

// nullPartition is how Hive, Spark and Arrow spell null in a folder's name.
const nullPartition = "__HIVE_DEFAULT_PARTITION__"

func withPartition(outer record.Record, folder string) record.Record {
	column, value, isPartition := strings.Cut(folder, "=")
	if !isPartition {
		return outer
	}
	var cell any
	if value != nullPartition {
		cell = record.Text(unescape(value))
	}
	return record.Record{Names: append(slices.Clone(outer.Names), unescape(column)), Values: append(slices.Clone(outer.Values), cell)}
}

// unescape leaves a name as it is if it has a % that escapes nothing.
func unescape(name string) string {
	if plain, err := url.PathUnescape(name); err == nil {
		return plain
	}
	return name
}

// addingPartition adds the folders' columns to each record that lacks them. Some writers repeat them in the file.
func (f file) addingPartition(visit visitor) visitor {
	if len(f.partition.Names) == 0 {
		return visit
	}
	var whole record.Record
	return func(r record.Record, share float64) error {
		whole = record.Record{Names: append(whole.Names[:0], r.Names...), Values: append(whole.Values[:0], r.Values...), Exported: r.Exported}
		for i, name := range f.partition.Names {
			if !slices.Contains(r.Names, name) {
				whole.Names, whole.Values = append(whole.Names, name), append(whole.Values, f.partition.Values[i])
			}
		}
		return visit(whole, share)
	}
}
