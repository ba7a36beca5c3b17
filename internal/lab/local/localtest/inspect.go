package localtest

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// Get returns the page at a path on a node's status port.
func Get(n *local.Node, path string) ([]byte, error) {
	response, err := (&http.Client{Transport: n.HTTP().Transport, Timeout: time.Minute}).Get(n.URL(path))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s with %s", n.Name, path, response.Status)
	}
	return io.ReadAll(response.Body)
}

// Metrics returns the value of each of a node's series, by its name and labels as
// Prometheus's text format spells them.
func Metrics(n *local.Node) (map[string]float64, error) {
	text, err := Get(n, "/metrics")
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		space := strings.LastIndexByte(line, ' ')
		if space < 0 || line[0] == '#' {
			continue
		}
		values[line[:space]], err = strconv.ParseFloat(strings.TrimSpace(line[space:]), 64)
		if err != nil {
			return nil, fmt.Errorf("%s's metrics: %w", n.Name, err)
		}
	}
	return values, nil
}
