package pay.tessaly.cluster.route;

/** Switches that take turns by the time of day. TRIAL is "startS,turnS,mode:callsMs:raftMs,...". */
public final class Trial {
    static final int AS_IS = 0;
    static final int DIRECT = 1;
    static final int TWO_HOPS = 2;
    static final int THREE_HOPS = 3;
    private static final String[] WORDS = System.getenv().getOrDefault("TRIAL", "0,1,0:0:0").split(",");
    private static final long START_MS = 1000 * Long.parseLong(WORDS[0]);
    private static final long TURN_MS = 1000 * Long.parseLong(WORDS[1]);
    private static final int[][] TURNS = java.util.Arrays.stream(WORDS).skip(2)
            .map(turn -> java.util.Arrays.stream(turn.split(":")).mapToInt(Integer::parseInt).toArray())
            .toArray(int[][]::new);

    private Trial() {}

    public static int get(int field) {
        int[] turn = TURNS[Math.clamp((System.currentTimeMillis() - START_MS) / TURN_MS, 0, TURNS.length - 1)];
        return field < turn.length ? turn[field] : 0;
    }
}
