import com.google.gson.*;
import io.milvus.v2.client.*;
import io.milvus.v2.common.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.request.data.*;
import io.milvus.v2.service.vector.response.*;
import java.io.*;
import java.util.*;

/** Makes one call of test_every_client.py with the Java SDK for each line of JSON, and answers with a line of JSON. */
class Scenario {
    public static void main(String[] args) throws Exception {
        var client = new MilvusClientV2(ConnectConfig.builder().uri("http://" + args[0]).build());
        Gson gson = new GsonBuilder().serializeNulls().create();
        var in = new BufferedReader(new InputStreamReader(System.in));
        var out = new PrintStream(System.out, true, "UTF-8");
        for (String line; (line = in.readLine()) != null; ) {
            try {
                out.println(gson.toJson(Map.of("result", call(client, JsonParser.parseString(line).getAsJsonObject()))));
            } catch (Exception e) {
                out.println(gson.toJson(Map.of("error", e.toString())));
            }
        }
        System.exit(0);
    }

    static Object call(MilvusClientV2 c, JsonObject ask) {
        String name = ask.get("name").getAsString(), op = ask.get("op").getAsString(), where = ask.get("where").getAsString();
        var level = ConsistencyLevel.valueOf(ask.get("level").getAsString().toUpperCase());
        List<JsonObject> rows = new ArrayList<>();
        List<Object> keys = new ArrayList<>(), found = new ArrayList<>();
        ask.getAsJsonArray("rows").forEach(row -> rows.add(row.getAsJsonObject()));
        ask.getAsJsonArray("keys").forEach(key -> keys.add(key.getAsLong()));
        List<String> all = List.of("*");
        List<BaseVector> origin = List.of(new FloatVec(new float[4]));
        BaseVector far = new FloatVec(new float[] {99, 0, 0, 0});
        var upsert = UpsertReq.builder().collectionName(name).data(rows);
        var query = QueryReq.builder().collectionName(name).consistencyLevel(level).outputFields(all);
        switch (op) {
            case "insert":
            case "auto":
                return c.insert(InsertReq.builder().collectionName(name).data(rows).build()).getPrimaryKeys();
            case "upsert":
            case "edit":
                return c.upsert(upsert.partialUpdate(op.equals("edit")).build()).getUpsertCnt();
            case "append":
                var append = UpsertReq.FieldPartialUpdateOp.builder().fieldName("longs").opType(UpsertReq.FieldPartialUpdateOp.OpType.ARRAY_APPEND);
                return c.upsert(upsert.partialUpdate(true).fieldOps(List.of(append.build())).build()).getUpsertCnt();
            case "delete":
                return c.delete(DeleteReq.builder().collectionName(name).ids(keys).build()).getDeleteCnt();
            case "delete_where":
                return c.delete(DeleteReq.builder().collectionName(name).filter(where).build()).getDeleteCnt();
            case "get":
            case "query":
                c.query((op.equals("get") ? query.ids(keys) : query.filter(where)).build()).getQueryResults().forEach(row -> found.add(row.getEntity()));
                return found;
            case "count":
                return c.query(query.filter(where).outputFields(List.of("count(*)")).build()).getQueryResults().get(0).getEntity().get("count(*)");
            case "search":
                c.search(SearchReq.builder().collectionName(name).data(List.of(far, origin.get(0))).filter(where).limit(100).outputFields(all).consistencyLevel(level).build())
                    .getSearchResults().get(1).forEach(hit -> found.add(flat(hit)));
                return found;
            case "scan":
                var pages = c.queryIterator(QueryIteratorReq.builder().collectionName(name).expr(where).outputFields(all).batchSize(2).consistencyLevel(level).build());
                for (var page = pages.next(); !page.isEmpty(); page = pages.next()) page.forEach(row -> found.add(row.getFieldValues()));
                return found;
            case "scan_near":
                var nearest = c.searchIteratorV2(SearchIteratorReqV2.builder().collectionName(name).vectors(origin).vectorFieldName("vector")
                    .filter(where).outputFields(all).batchSize(2).consistencyLevel(level).build());
                for (var page = nearest.next(); !page.isEmpty(); page = nearest.next()) page.forEach(hit -> found.add(flat(hit)));
                return found;
        }
        throw new IllegalArgumentException("no such op");
    }

    static Object flat(SearchResp.SearchResult hit) {
        Map<String, Object> row = new HashMap<>(hit.getEntity());
        row.put("id", hit.getId());
        row.put("score", hit.getScore());
        return row;
    }
}
