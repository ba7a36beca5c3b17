import io.milvus.v2.client.*;
import io.milvus.v2.service.vector.request.*;
import java.io.*;
import java.util.*;

/** For each line "KEY,PARTITION", deletes that key of collection c by ids, and prints "ok" or the error. A filter on id may stand for the key. */
class PartitionDelete {
    public static void main(String[] args) throws Exception {
        var client = new MilvusClientV2(ConnectConfig.builder().uri(args[0]).build());
        var in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] words = line.split(",", -1);
            try {
                var request = DeleteReq.builder().collectionName("c").partitionName(words[1]);
                client.delete((words[0].startsWith("id") ? request.filter(words[0]) : request.ids(List.of(Long.parseLong(words[0])))).build());
                System.out.println("ok");
            } catch (Exception e) {
                System.out.println(e.getMessage());
            }
        }
        System.exit(0);
    }
}
