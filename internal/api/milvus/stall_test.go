package milvus

func (*stub) HasStatelessGateways() bool { return false }
