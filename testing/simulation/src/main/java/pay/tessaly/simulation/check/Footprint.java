package pay.tessaly.simulation.check;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;

/**
 * About how much memory a node holds: all that can be reached from it, short of the simulated world around it.
 *
 * @param bytesByOwner by the product's field that leads to them last
 */
public record Footprint(Map<String, Long> bytesByOwner) {
    private static final int OBJECT_BYTES = 16;
    private static final int SLOT_BYTES = 8;

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> each = type; !each.getModule().isNamed(); each = each.getSuperclass()) {
                for (Field field : each.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                        fields.add(field);
                    }
                }
            }
            return fields;
        }
    };

    private record Reached(Object object, Object owner) {}

    public static Footprint of(Object root) {
        Map<Object, Long> bytes = new HashMap<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        ArrayDeque<Reached> queue = new ArrayDeque<>(List.of(new Reached(root, "the root")));
        while (!queue.isEmpty()) {
            Reached next = queue.remove();
            if (!isOutside(next.object.getClass()) && seen.add(next.object)) {
                bytes.merge(next.owner, visit(next, queue), Long::sum);
            }
        }
        Map<String, Long> byName = new HashMap<>();
        bytes.forEach((owner, sum) -> byName.merge(
                owner instanceof Field field
                        ? field.getDeclaringClass().getSimpleName() + '.' + field.getName()
                        : owner.toString(),
                sum,
                Long::sum));
        return new Footprint(byName);
    }

    public long bytesOf(String owner) {
        return bytesByOwner.getOrDefault(owner, 0L);
    }

    private static boolean isOutside(Class<?> type) {
        return type.getName().startsWith("pay.tessaly.simulation")
                || type.getName().startsWith("ch.qos");
    }

    /** Queues what the object refers to, and gives its own size. The JDK's classes are closed, so they are asked. */
    private static long visit(Reached reached, Collection<Reached> queue) {
        Object object = reached.object;
        Class<?> type = object.getClass();
        if (type.isArray() && type.componentType().isPrimitive()) {
            return OBJECT_BYTES
                    + (long) Array.getLength(object) * (type == byte[].class ? 1 : type == int[].class ? 4 : 8);
        }
        if (object instanceof String text) {
            return 2L * OBJECT_BYTES + text.length();
        }
        if (type.isArray() || type.getModule().isNamed()) {
            List<?> contents = contents(object);
            contents.forEach(content -> reach(content, reached.owner, queue));
            return OBJECT_BYTES + (long) contents.size() * SLOT_BYTES;
        }
        boolean isOurs = type.getName().startsWith("pay.tessaly") && type != Encoder.class && !type.isHidden();
        for (Field field : FIELDS.get(type)) {
            if (!field.getType().isPrimitive()) {
                reach(read(field, object), isOurs ? field : reached.owner, queue);
            }
        }
        return OBJECT_BYTES + (long) FIELDS.get(type).size() * SLOT_BYTES;
    }

    private static List<?> contents(Object container) {
        List<@Nullable Object> contents = new ArrayList<>();
        switch (container) {
            case Object[] array -> Collections.addAll(contents, array);
            case Collection<?> items -> contents.addAll(items);
            case Map<?, ?> map -> map.forEach((key, value) -> Collections.addAll(contents, key, value));
            case Optional<?> optional -> optional.ifPresent(contents::add);
            case AtomicReference<?> reference -> contents.add(reference.get());
            default -> {}
        }
        return contents;
    }

    private static void reach(@Nullable Object object, Object owner, Collection<Reached> queue) {
        if (object != null) {
            queue.add(new Reached(object, owner));
        }
    }

    private static @Nullable Object read(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
