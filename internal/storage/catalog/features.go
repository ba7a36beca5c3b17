package catalog

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Require refuses a feature unless the cluster has reached the version that brings it.
func (c *Catalog) Require(v compat.Version, feature string) error {
	if c.Allows(v) {
		return nil
	}
	return failure.Invalid.Errorf("%s needs cluster version %d, and this cluster is at %d. Upgrade every node, and then run 'tidewater cluster-version --raise'",
		feature, v, max(c.ClusterVersion, compat.Oldest))
}

// checkFeatures refuses a catalog that has what its cluster version lacks. Every change passes here, so a
// definition is judged alike whether it comes from a client, a backup or an export. The rows and the
// filters that need a version can only be made for a definition that does.
func (c *Catalog) checkFeatures() error {
	if len(c.Access.Users)+len(c.Access.Roles) > 0 && !c.Allows(compat.Retained) {
		return c.Require(compat.Retained, "a user or a role")
	}
	if (c.Superseded || len(c.Failovers) > 0) && !c.Allows(compat.Retained) {
		return c.Require(compat.Retained, "a standby")
	}
	for _, def := range c.Collections {
		if err := c.checkChangeFeed(def); err != nil {
			return err
		}
		if def.Properties.Quota != (Quota{}) && !c.Allows(compat.Retained) {
			return c.Require(compat.Retained, "a quota")
		}
		if def.Naming.VersionedDeletes && !c.Allows(compat.Retained) {
			return c.Require(compat.Retained, "a versioned delete")
		}
	}
	if c.Allows(compat.Audited) {
		return nil
	}
	if c.AuditRetentionSetting != 0 {
		return c.Require(compat.Audited, "the audit log")
	}
	for _, def := range c.Collections {
		if len(def.Imports) > 0 {
			return c.Require(compat.Audited, "a bulk import")
		}
		if def.HasListingTimes() {
			return c.Require(compat.Audited, "a copy of a collection that has had a forced recovery")
		}
		if def.HasSuccessorTimes() {
			return c.Require(compat.Audited, "a copy of a collection that has had a successor")
		}
		for _, f := range def.Schema.Attrs {
			if f.Type.IsVector() {
				return c.Require(compat.Audited, fmt.Sprintf("field %q, as a second, nullable, binary or sparse vector field,", f.Name))
			}
			if f.Analyzer != "" {
				return c.Require(compat.Audited, fmt.Sprintf("the analyzer of field %q", f.Name))
			}
		}
		if def.Schema.Key.Analyzer != "" {
			return c.Require(compat.Audited, fmt.Sprintf("the analyzer of field %q", def.Schema.Key.Name))
		}
	}
	return nil
}

func (c *Catalog) checkChangeFeed(def *Collection) error {
	if def.Properties.ChangeRetentionSeconds == 0 {
		return nil
	}
	if def.Importing() {
		return failure.Invalid.Errorf("a bulk import bypasses the log, so the change feed of %q would lack its rows; turn the feed on after the import, or use 'tidewater import'", def.Name)
	}
	return c.Require(compat.Retained, "the change feed")
}
