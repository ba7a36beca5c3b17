package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

type inPartition struct {
	inCollection
	PartitionName string
}

type inPartitions struct {
	inCollection
	PartitionNames []string
}

func (s *server) restCreatePartition(ctx context.Context, r inPartition) (restReply, error) {
	return done(s.createPartition(ctx, &milvuspb.CreatePartitionRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName}))
}

func (s *server) restDropPartition(ctx context.Context, r inPartition) (restReply, error) {
	return done(s.dropPartition(ctx, &milvuspb.DropPartitionRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName}))
}

func (s *server) restHasPartition(ctx context.Context, r inPartition) (restReply, error) {
	reply, err := s.hasPartition(ctx, &milvuspb.HasPartitionRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName})
	return restReply{Data: record{"has": reply.GetValue()}}, err
}

func (s *server) restListPartitions(ctx context.Context, r inCollection) (restReply, error) {
	reply, err := s.showPartitions(ctx, &milvuspb.ShowPartitionsRequest{CollectionName: r.CollectionName})
	return restReply{Data: reply.GetPartitionNames()}, err
}

func (s *server) restPartitionStatistics(ctx context.Context, r inPartition) (restReply, error) {
	if err := checkPartitionName(r.PartitionName); err != nil {
		return restReply{}, err
	}
	rows, err := s.liveRows(ctx, r.CollectionName, r.PartitionName)
	return restReply{Data: record{"rowCount": rows}}, err
}

func (s *server) restLoadPartitions(ctx context.Context, r inPartitions) (restReply, error) {
	return done(s.loadPartitions(ctx, &milvuspb.LoadPartitionsRequest{CollectionName: r.CollectionName, PartitionNames: r.PartitionNames}))
}

func (s *server) restReleasePartitions(ctx context.Context, r inPartitions) (restReply, error) {
	return done(s.releasePartitions(ctx, &milvuspb.ReleasePartitionsRequest{CollectionName: r.CollectionName, PartitionNames: r.PartitionNames}))
}
