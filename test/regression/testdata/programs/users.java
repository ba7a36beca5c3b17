import io.milvus.v2.client.*;
import io.milvus.v2.service.rbac.request.*;

/** Given a URL, a certificate and an admin's token, lets the new user jan search collection c. Prints the collections that jan sees. */
class Users {
    public static void main(String[] args) {
        var admin = new MilvusClientV2(ConnectConfig.builder().uri(args[0]).serverPemPath(args[1]).serverName("localhost").token(args[2]).build());
        admin.createUser(CreateUserReq.builder().userName("jan").password("password").build());
        admin.createRole(CreateRoleReq.builder().roleName("of_jan").build());
        admin.grantPrivilegeV2(GrantPrivilegeReqV2.builder().roleName("of_jan").privilege("Search").dbName("default").collectionName("c").build());
        admin.grantRole(GrantRoleReq.builder().userName("jan").roleName("of_jan").build());
        var jan = new MilvusClientV2(ConnectConfig.builder().uri(args[0]).serverPemPath(args[1]).serverName("localhost").username("jan").password("password").build());
        System.out.println(jan.listCollections().getCollectionNames());
        System.exit(0);
    }
}
