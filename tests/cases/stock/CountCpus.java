import java.util.stream.LongStream;

public class CountCpus {
    public static void main(String[] words) {
        long sum = LongStream.range(0, 2_000_000).parallel().mapToObj(Long::toString).mapToLong(String::length).sum();
        System.out.println(Runtime.getRuntime().availableProcessors() + " " + sum);
    }
}
