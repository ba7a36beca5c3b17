import com.google.gson.Gson;
import io.milvus.v2.client.*;
import io.milvus.v2.common.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.request.data.*;
import java.util.*;

/** Prints, as JSON, the keys that the older search iterator gives for collection c, and its error. It stops after 20 pages. A filter may follow the URL. */
class OlderSearchIterator {
    public static void main(String[] args) {
        var client = new MilvusClientV2(ConnectConfig.builder().uri(args[0]).build());
        var keys = new ArrayList<Object>();
        String error = null;
        try {
            var pages = client.searchIterator(SearchIteratorReq.builder().collectionName("c").vectorFieldName("vector").batchSize(2)
                .expr(args.length > 1 ? args[1] : "")
                .vectors(List.of(new FloatVec(new float[] {0, 0}))).metricType(IndexParam.MetricType.L2).consistencyLevel(ConsistencyLevel.STRONG).build());
            for (int i = 0; i < 20; i++) {
                var page = pages.next();
                if (page.isEmpty()) break;
                page.forEach(row -> keys.add(row.get("id")));
            }
        } catch (Exception e) {
            error = e.getMessage();
        }
        System.out.println(new Gson().toJson(Arrays.asList(keys, error)));
        System.exit(0);
    }
}
