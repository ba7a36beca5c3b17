package milvus

import (
	"context"
	"maps"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A collection's quota has Milvus's properties. A user's has the same ones, without the prefix, and weightProperty.
//
// A quota keeps one caller's flood from taking the cluster from the others. There is none by default, because it refuses calls
// even when there is room, and only the operator knows a fair rate. Set one when teams or batch jobs share a cluster.
// See journal/api/quotas-and-shares.md.
const (
	collectionPrefix = "collection."

	searchRateProperty = "searchRate.max.vps"
	queryRateProperty  = "queryRate.max.qps"
	insertRateProperty = "insertRate.max.mb" // Upserts count too.
	weightProperty     = "weight"

	maxWeight = 1000
	// A rate lies between these, in its property's unit.
	minRate, maxRate = 1e-6, 1e12
)

// quotaField is one limit of a quota, and how many of its units the property's has.
type quotaField struct {
	rate  *float64
	scale float64
}

func quotaFields(q *catalog.Quota) map[string]quotaField {
	return map[string]quotaField{
		searchRateProperty: {&q.SearchedVectors, 1}, queryRateProperty: {&q.Queries, 1}, insertRateProperty: {&q.InsertedBytes, 1 << 20},
	}
}

// quotaIn reads the quota among some properties. As with a TTL, -1 means none.
func quotaIn(properties []*commonpb.KeyValuePair, prefix string) (q catalog.Quota, _ error) {
	for name, field := range quotaFields(&q) {
		if value, _ := propertyIn(properties, prefix+name); !isOff(value) && value != "-1" {
			rate, err := param{prefix + name, value}.number(minRate, maxRate)
			if err != nil {
				return catalog.Quota{}, err
			}
			*field.rate = rate * field.scale
		}
	}
	return q, nil
}

// restSetQuota replaces a user's whole quota, and its weight.
func (s *server) restSetQuota(ctx context.Context, r struct {
	restUser
	Properties object
}) (restReply, error) {
	if err := checkAccessName("user", r.UserName); err != nil {
		return restReply{}, err
	}
	properties := r.Properties.pairs()
	quota, err := quotaIn(properties, "")
	if err != nil {
		return restReply{}, err
	}
	var weight int64
	for _, p := range properties {
		if _, known := quotaFields(&quota)[p.Key]; known {
			continue
		}
		if p.Key != weightProperty {
			return restReply{}, unsupported("the user's property %.80q", p.Key)
		}
		weight, err = param{p.Key, p.Value}.integer(1, maxWeight)
		if err != nil {
			return restReply{}, err
		}
	}
	return done(s.addAccess(ctx, userSubject(r.UserName), func(c *catalog.Catalog) error {
		u, err := c.User(r.UserName)
		if err == nil {
			u.Quota, u.Weight = quota, int(weight)
		}
		return err
	}))
}

func (s *server) restGetQuota(ctx context.Context, r restUser) (restReply, error) {
	u, err := s.storedUser(ctx, r.UserName)
	if err != nil {
		return restReply{}, err
	}
	properties := map[string]float64{weightProperty: float64(max(u.Weight, 1))}
	for name, field := range quotaFields(&u.Quota) {
		properties[name] = *field.rate / field.scale
	}
	maps.DeleteFunc(properties, func(_ string, rate float64) bool { return rate == 0 })
	return restReply{Data: properties}, nil
}
