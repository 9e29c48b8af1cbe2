package node

import (
	"slices"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/servicepb"
)

var (
	// deliveryMethods are those by which a gateway serves devices from both kinds of shard.
	deliveryMethods = []shard.Method{
		servicepb.MethodDeviceRequest, servicepb.MethodReadStream, servicepb.MethodFollowTopics, servicepb.MethodOpenStream,
		servicepb.MethodGetHeads, servicepb.CheckLog.Method,
	}
	gatewayGroupMethods   = []shard.Method{servicepb.MethodChunkedRequest, servicepb.MethodChunkedRetry, servicepb.MethodReadRecords}
	gatewayAccountMethods = []shard.Method{
		servicepb.MethodGetDeviceState, servicepb.MethodRenewLease, servicepb.MethodListGroups, servicepb.MethodReportGateway,
		servicepb.MethodReportMessages, servicepb.Charge.Method,
	}
	// helpDeskMethods exclude saving a provider's keys, with which a gateway could forge sign-ins.
	helpDeskMethods = []shard.Method{
		servicepb.LookUpAccounts.Method, accountservice.GetProviderKeys.Method,
		accountservice.FindUsers.Method, accountservice.GetAccount.Method, accountservice.ReadAuditLog.Method,
		accountservice.DeactivateAccount.Method,
	}
	listMethods = []shard.Method{
		accountservice.LookUpMany.Method, accountservice.ServeList.Method, accountservice.GetJob.Method, accountservice.ListJobs.Method,
		accountservice.GetBatchProgress.Method,
	}
	restoreMethods         = []shard.Method{servicepb.MethodControlLedger, servicepb.MethodRestore, servicepb.MethodCheckHistory}
	operatorAccountMethods = []shard.Method{servicepb.LookUpAccounts.Method, servicepb.SetQuota.Method, accountservice.ServeOperator.Method}
)

// rolePermissions lists the services' methods that a certificate permits. Any other is only for data nodes.
var rolePermissions = map[pki.Role]cluster.Permissions{
	pki.RoleGateway: {
		ShardMethods: map[shard.Kind][]shard.Method{
			shard.KindAccount: slices.Concat(deliveryMethods, gatewayAccountMethods, helpDeskMethods, listMethods),
			shard.KindGroup:   slices.Concat(deliveryMethods, gatewayGroupMethods),
		},
		NodeMethods: []shard.Method{servicepb.NodeMethodRetainUsers, servicepb.NodeMethodGetMetrics, nodeMethodGetIssuerList},
	},
	pki.RoleOperator: {
		ShardMethods: map[shard.Kind][]shard.Method{
			shard.KindAccount: slices.Concat(restoreMethods, operatorAccountMethods, listMethods),
			shard.KindGroup:   append(slices.Clip(restoreMethods), servicepb.GetLeafAudit.Method),
		},
		NodeMethods: []shard.Method{servicepb.NodeMethodReadLedger, nodeMethodGetIssuerList, nodeMethodInstallIssuerUpdate},
	},
}
