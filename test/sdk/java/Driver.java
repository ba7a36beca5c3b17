import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.milvus.v2.client.ConnectConfig;
import io.milvus.v2.client.MilvusClientV2;
import io.milvus.v2.common.ConsistencyLevel;
import io.milvus.v2.common.DataType;
import io.milvus.v2.common.IndexParam;
import io.milvus.v2.service.collection.request.*;
import io.milvus.v2.service.index.request.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.request.data.FloatVec;
import java.util.*;

/** Makes the calls that the tests in the folder above ask for, one a line, with the unmodified Java SDK. */
public class Driver {
    static final Gson JSON = new Gson();
    static final ConsistencyLevel STRONG = ConsistencyLevel.STRONG;

    /** With the argument "retry-ids", each call bears a retry ID. */
    public static void main(String[] arguments) {
        ThreadLocal<String> requestId = new ThreadLocal<>();
        String uri = "http://" + System.getenv("TIDEWATER_GATEWAYS");
        MilvusClientV2 client = new MilvusClientV2(ConnectConfig.builder().uri(uri).clientRequestId(requestId).build());
        for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
            String[] words = lines.nextLine().split(" ", 3);
            if (List.of(arguments).contains("retry-ids")) {
                long now = System.currentTimeMillis();
                String id = UUID.randomUUID().toString().replace("-", "");
                requestId.set("tidewater-retry:" + id + ":" + (now + 60_000) + ":" + now);
            }
            try {
                System.out.println("result: " + call(client, words[0], words[1], words[2]));
            } catch (RuntimeException e) {
                System.out.println("result: " + JSON.toJson(e.toString()));
            }
        }
    }

    /** Returns the keys that a read found, or "ok". */
    static Object call(MilvusClientV2 c, String verb, String name, String argument) {
        List<Object> keys = new ArrayList<>();
        switch (verb) {
            case "search":
                var near = SearchReq.builder().collectionName(name).data(List.of(new FloatVec(new float[] {1, 1})));
                c.search(near.filter(argument).limit(10).consistencyLevel(STRONG).build()).getSearchResults().get(0).forEach(hit -> keys.add(hit.getId()));
                return keys;
            case "query":
                c.query(QueryReq.builder().collectionName(name).filter(argument).consistencyLevel(STRONG).build())
                    .getQueryResults().forEach(row -> keys.add(row.getEntity().get("id")));
                return keys;
            case "iterate_search":
                var request = SearchIteratorReqV2.builder().collectionName(name).vectors(List.of(new FloatVec(new float[] {1, 1})));
                var nearest = c.searchIteratorV2(request.vectorFieldName("vector").filter(argument).batchSize(1).build());
                for (var page = nearest.next(); !page.isEmpty(); page = nearest.next()) {
                    page.forEach(hit -> keys.add(hit.getId()));
                }
                keys.sort(null);
                return keys;
            case "iterate":
                var pages = c.queryIterator(QueryIteratorReq.builder().collectionName(name).expr(argument).batchSize(2).consistencyLevel(STRONG).build());
                for (var page = pages.next(); !page.isEmpty(); page = pages.next()) {
                    page.forEach(row -> keys.add(row.get("id")));
                }
                return keys;
            default:
                change(c, verb, name, argument);
                return "ok";
        }
    }

    static void change(MilvusClientV2 c, String verb, String name, String argument) {
        switch (verb) {
            case "insert":
            case "auto":
                c.insert(InsertReq.builder().collectionName(name).data(rows(argument, verb.equals("insert"))).build());
                break;
            case "upsert":
                c.upsert(UpsertReq.builder().collectionName(name).data(rows(argument, true)).build());
                break;
            case "delete": // The parentheses tell a filter from the text that the SDK makes of ids.
                c.delete(DeleteReq.builder().collectionName(name).filter("(" + argument + ")").build());
                break;
            case "delete_as_written":
                c.delete(DeleteReq.builder().collectionName(name).filter(argument).build());
                break;
            case "delete_key":
                c.delete(DeleteReq.builder().collectionName(name).ids(List.of(argument)).build());
                break;
            case "create":
                var schema = CreateCollectionReq.CollectionSchema.builder().build();
                schema.addField(AddFieldReq.builder().fieldName("id").dataType(DataType.Int64).isPrimaryKey(true).build());
                schema.addField(AddFieldReq.builder().fieldName("tag").dataType(DataType.Int64).build());
                schema.addField(AddFieldReq.builder().fieldName("vector").dataType(DataType.FloatVector).dimension(2).build());
                c.createCollection(CreateCollectionReq.builder().collectionName(name).collectionSchema(schema).build());
                break;
            case "drop":
                c.dropCollection(DropCollectionReq.builder().collectionName(name).build());
                break;
            case "load":
                c.loadCollection(LoadCollectionReq.builder().collectionName(name).build());
                break;
            case "release":
                c.releaseCollection(ReleaseCollectionReq.builder().collectionName(name).build());
                break;
            case "create_index":
                var index = IndexParam.builder().fieldName("vector").indexName("vector").indexType(IndexParam.IndexType.AUTOINDEX).metricType(IndexParam.MetricType.L2);
                c.createIndex(CreateIndexReq.builder().collectionName(name).indexParams(List.of(index.build())).build());
                break;
            case "drop_index":
                c.dropIndex(DropIndexReq.builder().collectionName(name).indexName("vector").build());
                break;
            default:
                throw new IllegalArgumentException("no such verb: " + verb);
        }
    }

    static List<JsonObject> rows(String tag, boolean keyed) {
        JsonObject row = new JsonObject();
        if (keyed) {
            row.addProperty("id", Long.parseLong(tag));
        }
        row.addProperty("tag", Long.parseLong(tag));
        row.add("vector", JSON.toJsonTree(new float[] {1, 1}));
        return List.of(row);
    }
}
