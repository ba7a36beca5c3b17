package backup

import (
	"bytes"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// damagedManifest is one that cannot be parsed, with whatever is left of its text.
type damagedManifest struct {
	folder string
	text   []byte
	err    error
}

var clusterField = regexp.MustCompile(`"Cluster": *"([^"]+)"`)

// gapsOfDamage returns a gap for each damaged manifest that may be all that tells of a related collection.
// What one has copied of this cluster's collections needs none, since their records show their own gaps.
func (p *Plan) gapsOfDamage(damaged []damagedManifest) (gaps []admin.Gap) {
	root := []byte(strconv.Quote(string(p.subject().Root)))
	for _, d := range damaged {
		name := path.Dir(d.folder)
		named := slices.ContainsFunc(p.sources.all, func(s *source) bool { return s.Name == name })
		local := slices.ContainsFunc(p.sources.all, func(s *source) bool { return s.Name == name && s.local })
		cluster := clusterField.FindSubmatch(d.text)
		switch {
		case slices.Contains(p.Earlier, d.folder): // The backup's list of known deletes stands in for it.
		case cluster != nil && !named && !bytes.Contains(d.text, root):
		case cluster != nil && local && string(cluster[1]) == p.cluster:
		default:
			reason := fmt.Sprintf("%v, and may be all that tells of a copy in another cluster; put it back, or delete that backup's folder if it is not", d.err)
			gaps = append(gaps, admin.Gap{Relative: admin.Relative{Name: name}, Interval: takedown.Interval{Through: p.Until}, Reason: reason})
		}
	}
	return gaps
}
